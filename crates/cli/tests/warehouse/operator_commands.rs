//! The commands with which operators set up and run a network.

use std::{
    collections::BTreeMap,
    fs,
    net::TcpListener,
    path::{Path, PathBuf},
    process::{Command, Output},
    time::Duration,
};

use tallyhouse_deploy::{LocalNetwork, NodeProcess};
use tallyhouse_rpc::credentials::read_genesis_file;
use tempfile::TempDir;

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_tallyhouse");

/// Runs commands in a temporary directory, and stops the local network `net` in it when dropped.
pub struct Shell(pub TempDir);

impl Shell {
    /// The text after ` -- ` is one argument.
    pub fn run_command(&self, arguments: &str) -> Output {
        let mut parts = arguments.splitn(2, " -- ");
        let mut command = Command::new(EXECUTABLE);
        command
            .args(parts.next().unwrap().split(' ').chain(parts))
            .current_dir(&self.0)
            .output()
            .unwrap()
    }

    pub fn expect_success(&self, arguments: &str) -> String {
        let output = self.run_command(arguments);
        assert!(output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stdout)
            .unwrap()
            .trim_end()
            .to_owned()
    }

    pub fn expect_failure(&self, arguments: &str, code: i32, message: &str) {
        let output = self.run_command(arguments);
        assert_eq!(output.status.code(), Some(code), "{arguments}: {output:?}");
        assert!(
            String::from_utf8_lossy(&output.stderr).contains(message),
            "{output:?}"
        );
    }

    pub fn read_processes(&self) -> Vec<NodeProcess> {
        serde_json::from_slice(&fs::read(self.0.path().join("net/nodes.json")).unwrap()).unwrap()
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        self.run_command("localnet down --dir net");
    }
}

fn fetch_page(address: std::net::SocketAddr, path: &str) -> String {
    let mut stream = std::net::TcpStream::connect(address).unwrap();
    stream
        .set_read_timeout(Some(Duration::from_secs(120)))
        .unwrap();
    std::io::Write::write_all(
        &mut stream,
        format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes(),
    )
    .unwrap();
    std::io::read_to_string(stream).unwrap()
}

#[test]
fn localnet_restarts_only_the_nodes_that_are_down() {
    let shell = Shell(TempDir::new().unwrap());
    shell.expect_failure(
        "localnet up --dir net --clusters 3",
        2,
        "expected at least 4",
    );
    shell.expect_success("localnet up --dir net --small-geometry --threads-per-node 1");
    shell.expect_failure(
        "localnet up --dir net --clusters 5",
        2,
        "existing network has 4",
    );
    shell.expect_failure("localnet up --dir .", 2, "is not empty");
    let before = shell.read_processes();
    let mut network =
        LocalNetwork::open(&shell.0.path().join("net"), Path::new(EXECUTABLE)).unwrap();
    let nodes = network.list_nodes();
    network.wipe_nodes(&nodes[..1]).unwrap();
    shell.expect_failure(
        "status --profile net/profiles/buyer.toml",
        4,
        "of 8 nodes are ready",
    );
    shell.expect_success("localnet up --dir net");
    let pairs = before.iter().zip(shell.read_processes());
    let is_new = Vec::from_iter(pairs.map(|(before, after)| before.pid != after.pid));
    assert_eq!(
        is_new,
        [true, false, false, false, false, false, false, false]
    );

    let address = network
        .load_node_config(nodes[1])
        .unwrap()
        .metrics_listen
        .unwrap();
    assert!(fetch_page(address, "/health").starts_with("HTTP/1.0 200"));
    assert!(fetch_page(address, "/metrics").contains("\ntallyhouse_chain_height "));
    shell.expect_failure(
        "node --config net/nodes/0.1/node.toml",
        2,
        "another node uses",
    );
    shell.expect_success("localnet down --dir net");
    assert!(nodes.iter().all(|node| network.get_pid(*node).is_none()));
    assert!(before.iter().all(|process| process.data_dir.exists()));

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let command = "node --config net/nodes/0.0/node.toml";
    let address = listener.local_addr().unwrap();
    shell.expect_failure(
        &format!("{command} --consensus-listen {address}"),
        2,
        "cannot listen",
    );
    shell.expect_failure(
        &format!("{command} --data-dir net"),
        2,
        "is inside data_dir",
    );
}

/// Returns the content of every file below `path`.
fn read_files(path: PathBuf) -> BTreeMap<PathBuf, Vec<u8>> {
    match fs::read_dir(&path) {
        Ok(entries) => entries
            .flat_map(|entry| read_files(entry.unwrap().path()))
            .collect(),
        Err(_) => [(path.clone(), fs::read(path).unwrap())].into(),
    }
}

#[test]
fn node_refuses_the_data_directory_of_another_network_or_node() {
    let shell = Shell(TempDir::new().unwrap());
    let up = "localnet up --dir net --small-geometry --nodes-per-cluster 1 --threads-per-node 1";
    shell.expect_success(up);
    shell.expect_success("localnet down --dir net");
    let genesis = read_genesis_file(&shell.0.path().join("net/genesis.json")).unwrap();
    let mut config = genesis.to_file_config();
    config.parameters.max_clock_skew_ms += 1;
    fs::write(
        shell.0.path().join("other.json"),
        serde_json::to_vec(&config).unwrap(),
    )
    .unwrap();

    let data_directory = shell.0.path().join("net/nodes/0.0/data");
    let expect_refusal = |arguments: &str, message: &str| {
        let expected = read_files(data_directory.clone());
        let command = format!("node --config net/nodes/0.0/node.toml {arguments}");
        shell.expect_failure(&command, 2, message);
        assert!(read_files(data_directory.clone()) == expected);
    };
    expect_refusal("--genesis other.json", "belongs to another network");
    expect_refusal("--key net/nodes/1.0/node.key", "belongs to node 0.0");
    fs::remove_file(data_directory.join("chain/owner.v1")).unwrap();
    fs::write(data_directory.join("owner.v1"), "damaged").unwrap();
    expect_refusal("--genesis other.json", "belongs to another network");
    // Format 1 has no such file.
    fs::remove_file(data_directory.join("owner.v1")).unwrap();
    expect_refusal("--genesis other.json", "belongs to another network");

    shell.expect_success(up);
    shell.expect_success("localnet down --dir net");
    expect_refusal("--key net/nodes/1.0/node.key", "belongs to node 0.0");
}

#[test]
fn ceremony_and_public_keys_give_a_genesis_file() {
    let shell = Shell(TempDir::new().unwrap());
    shell.expect_success("ceremony init --small-geometry --output 0.ceremony");
    let receipts = [1, 2].map(|index| {
        let files = format!("--input {}.ceremony --output {index}.ceremony", index - 1);
        shell.expect_success(&format!(
            "ceremony contribute --name operator{index} {files}"
        ))
    });
    let finalize =
        "ceremony finalize --input 2.ceremony --prover-key prover.key --verifier-key key.json";
    assert_eq!(shell.expect_success(finalize), receipts.join("\n"));
    let treasury = shell.expect_success("keygen --output treasury.key");
    shell.expect_failure(
        "keygen --output treasury.key",
        2,
        "treasury.key: File exists",
    );
    let mut spec = format!("treasury = '{treasury}'\n[balances]\n{treasury} = 5\n");
    let identities = [0, 1, 2, 3].map(|index| {
        spec += &format!(
            "[[clusters]]\nconsensus_address = 'localhost:7{index}02'\n\
             nodes = [{{ public_key = '{index}.key.pub', address = 'localhost:7{index}00' }}]\n"
        );
        shell.expect_success(&format!("keygen --output {index}.key"))
    });
    let command = "genesis --spec spec.toml --verifier-key key.json --output genesis.json";
    fs::write(
        shell.0.path().join("spec.toml"),
        spec.replace("3.key", "2.key"),
    )
    .unwrap();
    shell.expect_failure(command, 2, "more than once");
    for parameters in [
        "max_header_age_ms = 1000\nmax_clock_skew_ms = 500\nrelease_interval_ms = 200",
        "max_clock_skew_ms = 1",
        "max_header_age_ms = 600000\nrelease_interval_ms = 120000",
        "table_deposit = 0",
    ] {
        let text = format!("{spec}[parameters]\n{parameters}");
        fs::write(shell.0.path().join("spec.toml"), text).unwrap();
        shell.expect_failure(command, 2, ", expected ");
    }
    fs::write(shell.0.path().join("spec.toml"), spec).unwrap();
    let network_id = shell.expect_success(command);
    let key_path = shell.0.path().join("key.json");
    let text = fs::read_to_string(&key_path).unwrap();
    let key = serde_json::from_str::<serde_json::Value>(&text).unwrap()["key"].to_string();
    let (mut damaged_key, command) = (key.clone(), command.replace("genesis.json", "second.json"));
    // This character belongs to the digest of the prover key.
    damaged_key.replace_range(30..31, if &key[30..31] == "0" { "1" } else { "0" });
    fs::write(&key_path, text.replace(&key, &damaged_key)).unwrap();
    shell.expect_failure(&command, 2, "the verifier key is damaged");
    fs::write(&key_path, key).unwrap();
    shell.expect_success(&command);
    let [first, second] = ["genesis.json", "second.json"]
        .map(|name| read_genesis_file(&shell.0.path().join(name)).unwrap());
    assert_eq!(first.config().verifier_key, second.config().verifier_key);
    let genesis = read_genesis_file(&shell.0.path().join("genesis.json")).unwrap();
    assert_eq!(genesis.network_id().to_string(), network_id);
    let actual = genesis
        .initial_membership()
        .list_nodes()
        .map(|(_, node)| node.identity.to_string());
    assert_eq!(Vec::from_iter(actual), identities);
}
