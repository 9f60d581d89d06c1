//! Backups, and the restoration of a network that has lost every disk.

use std::{
    fs,
    ops::Range,
    path::PathBuf,
    time::{Duration, Instant},
};

use tempfile::TempDir;

use crate::{fixture::TIMEOUT, operator_commands::Shell};

const SUM_QUERY: &str = "SELECT count(*), sum(amount) FROM orders";

struct Operators(Shell);

fn format_sums(row_count: u64) -> String {
    let sum: u64 = (0..row_count).sum();
    format!("count,sum\n{row_count},{sum}")
}

impl Operators {
    fn get_path(&self, name: &str) -> PathBuf {
        self.0.0.path().join(name)
    }

    fn run_sql(&self, profile: &str, sql: &str) -> String {
        let save_flag = if sql == SUM_QUERY {
            " --save-answer answer"
        } else {
            ""
        };
        let flags = format!("--format csv --timeout 120{save_flag}");
        (self.0).expect_success(&format!(
            "sql --profile net/profiles/{profile}.toml {flags} -- {sql}"
        ))
    }

    fn insert_rows(&self, ids: Range<u64>) {
        let rows = Vec::from_iter(ids.map(|id| format!("('P{}', {id})", id % 3)));
        for rows in rows.chunks(700) {
            self.run_sql(
                "owner",
                &format!("INSERT INTO orders VALUES {}", rows.join(", ")),
            );
        }
    }

    fn format_command(action: &str, cluster: u16) -> String {
        format!("backup {action} --config net/nodes/{cluster}.0/node.toml backup{cluster}")
    }

    fn run_backup(&self, action: &str, cluster: u16) -> String {
        self.0
            .expect_success(&Self::format_command(action, cluster))
    }

    /// Returns the height of the one checkpoint that all `clusters` join, and the bytes that they copy.
    fn create_backups(&self, clusters: Range<u16>) -> (u64, u64) {
        let outputs = std::thread::scope(|scope| {
            let spawn = |cluster| scope.spawn(move || self.run_backup("create", cluster));
            let threads = Vec::from_iter(clusters.map(spawn));
            Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
        });
        let parse_word = |output: &String, index| -> u64 {
            let word = output.split(' ').nth(index).unwrap();
            word.trim_end_matches(':').parse().unwrap()
        };
        let height = parse_word(&outputs[0], 1);
        assert!(
            outputs.iter().all(|x| parse_word(x, 1) == height),
            "{outputs:?}"
        );
        (height, outputs.iter().map(|x| parse_word(x, 6)).sum())
    }

    fn wait_for_repair(&self) {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let status = self
                .0
                .expect_success("status --profile net/profiles/owner.toml");
            let is_repaired = |line: &&str| {
                line.contains(" ready ") && line.split_whitespace().nth_back(2) == Some("0")
            };
            if status.lines().filter(is_repaired).count() == 5 {
                return;
            }
            assert!(Instant::now() < deadline, "{status}");
            std::thread::sleep(Duration::from_millis(200));
        }
    }

    /// Stops the network, deletes every data directory, and installs the genesis file of a checkpoint.
    fn lose_disks(&self, genesis_flags: &str) {
        self.0.expect_success("localnet down --dir net");
        for process in self.0.read_processes() {
            fs::remove_dir_all(process.data_dir).unwrap();
        }
        fs::rename(
            self.get_path("net/genesis.json"),
            self.get_path("lost.json"),
        )
        .unwrap();
        let command = "backup genesis --genesis lost.json --output net/genesis.json";
        (self.0).expect_failure(
            &format!("{command} --height 1 backup0"),
            2,
            "it has the heights",
        );
        self.0
            .expect_success(&format!("{command} {genesis_flags}backup0"));
    }
}

#[test]
fn a_network_without_disks_continues_from_a_checkpoint_under_a_new_id() {
    let operators = Operators(Shell(TempDir::new().unwrap()));
    let shell = &operators.0;
    shell.expect_success(
        "localnet up --dir net --nodes-per-cluster 1 --threads-per-node 2 --small-geometry",
    );
    // The validators of the checkpoint then differ from those of the genesis file.
    shell.expect_success("localnet add-cluster --dir net");
    let buyer = shell.expect_success("whoami --profile net/profiles/buyer.toml");
    for sql in [
        "CREATE TABLE orders (port VARCHAR, amount INTEGER) WITH (dimensions = 'port', measures = 'amount')",
        &format!("GRANT AGGREGATE ON orders TO '{buyer}' WITH (exact = true, price = 5)"),
    ] {
        operators.run_sql("owner", sql);
    }
    operators.insert_rows(0..2_800);
    assert_eq!(operators.run_sql("buyer", SUM_QUERY), format_sums(2_800));

    let (_, first_bytes) = operators.create_backups(0..5);
    let listing = operators.run_backup("list", 0);
    assert!(
        listing.ends_with(": complete, with 3 copies of all rows"),
        "{listing}"
    );
    operators.insert_rows(2_800..2_810);
    // Cluster 4 misses this checkpoint.
    let (height, later_bytes) = operators.create_backups(0..4);
    assert!(
        0 < later_bytes && later_bytes < first_bytes,
        "{later_bytes} of {first_bytes}"
    );
    operators.insert_rows(2_810..2_900);
    let listing = operators.run_backup("create", 0);
    assert!(
        listing.lines().last().unwrap().contains(": incomplete: "),
        "{listing}"
    );
    shell.expect_failure(
        &Operators::format_command("create", 0),
        4,
        "the next can start once 4 have",
    );
    assert_eq!(operators.run_sql("buyer", SUM_QUERY), format_sums(2_900));

    let restore = Operators::format_command("restore", 0);
    shell.expect_failure(&restore, 2, "restores no checkpoint");
    operators.lose_disks(&format!("--height {height} "));
    let verify = "verify --profile net/profiles/buyer.toml answer";
    shell.expect_failure(verify, 5, "the answer is from network");
    for entry in fs::read_dir(operators.get_path("backup1/units")).unwrap() {
        let path = entry.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(path, bytes).unwrap();
    }
    (0..4).for_each(|cluster| drop(operators.run_backup("restore", cluster)));
    shell.expect_failure(
        &Operators::format_command("restore", 4),
        2,
        "with an empty data_dir",
    );
    shell.expect_failure(
        &Operators::format_command("restore", 0),
        2,
        "already has the restored chain",
    );
    shell.expect_success("localnet up --dir net");
    assert_eq!(operators.run_sql("buyer", SUM_QUERY), format_sums(2_810));
    shell.expect_success(verify);

    let profile = fs::read_to_string(operators.get_path("net/profiles/owner.toml")).unwrap();
    let profile = profile.replace("genesis.json", "../lost.json");
    fs::write(operators.get_path("net/profiles/lost.toml"), profile).unwrap();
    let output = shell.run_command(&format!(
        "sql --profile net/profiles/lost.toml --timeout 3 -- {SUM_QUERY}"
    ));
    assert!(
        output.stdout.is_empty() && matches!(output.status.code(), Some(4 | 5)),
        "{output:?}"
    );

    // The restored network takes writes, and can be restored in turn.
    operators.insert_rows(2_810..3_000);
    operators.wait_for_repair();
    operators.create_backups(0..5);
    operators.lose_disks("");
    (0..5).for_each(|cluster| drop(operators.run_backup("restore", cluster)));
    shell.expect_success("localnet up --dir net");
    assert_eq!(operators.run_sql("owner", SUM_QUERY), format_sums(3_000));
}
