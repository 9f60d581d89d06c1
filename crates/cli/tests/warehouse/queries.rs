//! The owner's queries.

use tallyhouse_client::{Client, ErrorKind, Profile, SavedAnswer};

use crate::fixture::*;

const SUM_BY_PORT: &str =
    "SELECT port, count(*), sum(dwell) FROM calls GROUP BY port ORDER BY port";

fn compute_sums(row_count: i64) -> Vec<String> {
    let summarize = |port: &str| {
        let ids = Vec::from_iter((0..row_count).filter(|id| get_port(*id) == port));
        format!(
            "{port},{},{}",
            ids.len(),
            ids.iter().copied().filter_map(get_dwell).sum::<i64>()
        )
    };
    PORTS.into_iter().chain(["ZZZ"]).map(summarize).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_follow_appends_and_survive_killing_every_node() {
    let mut fixture = Fixture::start().await;
    assert_eq!(
        query_lines(&fixture.owner, "SELECT count(*), sum(dwell) FROM calls").await,
        ["0,NULL"]
    );
    assert_eq!(query_lines(&fixture.owner, SUM_BY_PORT).await, [""; 0]);
    let mut row_count = 0;
    for end in [255, 256, 1_024, ROW_COUNT] {
        fixture.append_rows(row_count..end).await;
        row_count = end;
        assert_eq!(
            query_lines(&fixture.owner, SUM_BY_PORT).await,
            compute_sums(row_count)
        );
    }
    let nodes = fixture.network.list_nodes();
    fixture.network.kill_nodes(&nodes).unwrap();
    fixture.network.start_and_wait(TIMEOUT).await.unwrap();
    fixture.append_rows(row_count..row_count + 1).await;
    assert_eq!(
        query_lines(&fixture.owner, SUM_BY_PORT).await,
        compute_sums(row_count + 1)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn time_ranges_and_raw_rows_with_long_texts_are_exact() {
    let fixture = Fixture::start_with_rows().await;
    let sql = "SELECT count(*) FROM calls WHERE arrived_at >= '2024-01-11' AND arrived_at < '2024-01-13 12:00'";
    assert_eq!(query_lines(&fixture.owner, sql).await, ["250"]);
    let expected = [17, 4_899].map(|id| format!("{id},{},{}", get_port(id), get_note(id)));
    assert_eq!(
        query_lines(
            &fixture.owner,
            "SELECT id, port, note FROM calls WHERE id IN (17, 4899) ORDER BY id"
        )
        .await,
        expected
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_saved_answer_verifies_offline_only_for_its_own_query() {
    let mut fixture = Fixture::start_with_rows().await;
    run_sql(&fixture.owner, SUM_BY_PORT).await.unwrap();
    // The second answer comes from the client's cache, at a header with another state root.
    fixture.grant_aggregate("price = 5").await;
    fixture.read_table(&fixture.owner).await;
    let response = run_sql(&fixture.owner, SUM_BY_PORT).await.unwrap();
    fixture.network.stop_nodes().unwrap();
    let mut saved = SavedAnswer::from_bytes(&response.saved_answer.unwrap().to_bytes()).unwrap();
    let offline = saved.verify(fixture.network.genesis()).await.unwrap();
    assert_eq!(
        (format_rows(&offline), offline.commitments),
        (compute_sums(ROW_COUNT), response.commitments)
    );
    saved.sql = SUM_BY_PORT.replace("GROUP", "WHERE dwell > 0 GROUP");
    assert_eq!(
        saved
            .verify(fixture.network.genesis())
            .await
            .unwrap_err()
            .kind,
        ErrorKind::Verification
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_query_omits_known_pieces_and_saves_the_whole_answer() {
    let fixture = Fixture::start_with_rows().await;
    run_sql(&fixture.owner, SUM_BY_PORT).await.unwrap();
    // A hedged request may reach a node with other proofs of the same pieces.
    for row_count in ROW_COUNT + 1..ROW_COUNT + 100 {
        fixture.append_rows(row_count - 1..row_count).await;
        let response = run_sql(&fixture.owner, SUM_BY_PORT).await.unwrap();
        let saved = response.saved_answer.as_ref().unwrap();
        let offline = saved.verify(fixture.network.genesis()).await.unwrap();
        assert_eq!(format_rows(&response), compute_sums(row_count));
        assert_eq!(format_rows(&offline), compute_sums(row_count));
        if response.proof_bytes + 4_000 < offline.proof_bytes {
            return;
        }
    }
    panic!("every reply had all of its pieces");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_query_may_read_a_version_older_than_a_listed_one() {
    let (fixture, state_directory) = (Fixture::start().await, tempfile::tempdir().unwrap());
    let profile = Profile {
        state_dir: state_directory.path().into(),
        ..fixture.load_profile("owner")
    };
    let reader = Client::from_profile(&profile).unwrap();
    let older = fixture.read_table(&reader).await;
    fixture.append_rows(0..10).await;
    assert!(query_lines(&reader, "SHOW TABLES").await[0].ends_with(",10"));
    let (height, head) = (older.header().height, older.table.head.clone());
    let newer_height = reader.connection().find_newer_height(height, head).await;
    assert!(newer_height.unwrap() > Some(height));
}

#[cfg(feature = "byzantine")]
#[tokio::test(flavor = "multi_thread")]
async fn one_honest_coordinator_suffices_and_liars_alone_yield_no_rows() {
    use tallyhouse_client::StatementOptions;
    use tallyhouse_rpc::Misbehavior;

    let fixture = Fixture::start_with_rows().await;
    let coordinators = fixture.list_coordinators(&*fixture.read_table(&fixture.owner).await);
    let open_client = || {
        Client::from_profile(&Profile::load(&fixture.network.get_profile_path("owner")).unwrap())
            .unwrap()
    };
    for mode in [
        Misbehavior::OmitSegment,
        Misbehavior::StaleState,
        Misbehavior::WrongResult,
    ] {
        fixture.set_misbehavior(&coordinators[1..], mode);
        assert_eq!(
            query_lines(&open_client(), SUM_BY_PORT).await,
            compute_sums(ROW_COUNT),
            "{mode}"
        );
    }
    fixture.set_misbehavior(&coordinators, Misbehavior::WrongResult);
    let options = StatementOptions {
        timeout: TIMEOUT / 24,
        ..StatementOptions::default()
    };
    let observe_rejection = async {
        loop {
            match open_client().query(SUM_BY_PORT, &options).await {
                Ok(response) => assert_eq!(format_rows(&response), compute_sums(ROW_COUNT)),
                Err(error) if error.kind == ErrorKind::Verification => break,
                Err(error) => assert_eq!(error.kind, ErrorKind::Unavailable),
            }
        }
    };
    tokio::time::timeout(TIMEOUT, observe_rejection)
        .await
        .unwrap();
}

/// Noise is a function of the rows, so no fault may change a perturbed value.
#[cfg(feature = "byzantine")]
#[tokio::test(flavor = "multi_thread")]
async fn perturbed_results_are_the_same_beside_lying_coordinators() {
    use tallyhouse_rpc::Misbehavior;

    use crate::late_coordinator::open_client_with_late_node;

    let fixture = Fixture::start_with_rows().await;
    fixture.grant_aggregate("exact = false, price = 1").await;
    let coordinators = fixture.list_coordinators(&*fixture.read_table(&fixture.owner).await);
    let expected = query_lines(&fixture.buyer, SUM_BY_PORT).await;
    assert_eq!(expected.len(), PORTS.len());
    assert_ne!(expected, compute_sums(ROW_COUNT)[..PORTS.len()]);
    for mode in [
        Misbehavior::OmitSegment,
        Misbehavior::StaleState,
        Misbehavior::WrongResult,
    ] {
        fixture.set_misbehavior(&coordinators[1..], mode);
        let (client, has_liar_replied) = open_client_with_late_node(&fixture, coordinators[0]);
        assert_eq!(query_lines(&client, SUM_BY_PORT).await, expected, "{mode}");
        assert!(has_liar_replied.initialized(), "{mode}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_client_reads_a_long_dictionary_only_if_its_query_needs_it() {
    let fixture = Fixture::start().await;
    let get_name = |id: i64| format!("Consignee of the northern terminal no. {id}");
    let format_row = |id| format!("('{}', '{}', {id})", get_name(id), PORTS[id as usize % 2]);
    let create = "CREATE TABLE orders (customer VARCHAR, port VARCHAR, amount INTEGER) WITH (dimensions = 'customer, port')";
    run_sql(&fixture.owner, create).await.unwrap();
    for rows in Vec::from_iter((0..5_000).map(format_row)).chunks(1_000) {
        let insert = format!("INSERT INTO orders VALUES {}", rows.join(", "));
        run_sql(&fixture.owner, &insert).await.unwrap();
    }
    let (name, last_name) = (get_name(77), get_name(4_999));
    let cases = [
        (
            "SELECT count(*) FROM orders GROUP BY port",
            "2500;2500",
            false,
        ),
        ("SELECT count(customer) FROM orders", "5000", false),
        (
            &format!("SELECT sum(amount) FROM orders WHERE customer = '{name}'"),
            "77",
            true,
        ),
        (
            "SELECT count(*) FROM orders WHERE customer LIKE '% 7_'",
            "10",
            true,
        ),
        (
            "SELECT customer FROM orders WHERE amount = (SELECT max(amount) FROM orders)",
            &last_name,
            true,
        ),
        (
            "SELECT sum(a.amount) FROM orders a JOIN orders b ON a.amount = b.amount WHERE b.customer LIKE '% 7_'",
            "745",
            true,
        ),
    ];
    for (sql, expected, needs_dictionary) in cases {
        let response = run_sql(&fixture.open_client("owner"), sql).await.unwrap();
        assert_eq!(format_rows(&response).join(";"), expected, "{sql}");
        let bytes = response.saved_answer.unwrap().to_bytes();
        let has_dictionary = bytes.windows(name.len()).any(|x| x == name.as_bytes());
        assert_eq!(has_dictionary, needs_dictionary, "{sql}");
        let mut saved = SavedAnswer::from_bytes(&bytes).unwrap();
        let offline = saved.verify(fixture.network.genesis()).await.unwrap();
        assert_eq!(format_rows(&offline).join(";"), expected, "{sql}");
        // Without the dictionary, no value would match, and the count would need no proof.
        saved.sql = format!("SELECT count(*) FROM orders WHERE customer = '{name}'");
        let error = saved.verify(fixture.network.genesis()).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Verification, "{sql}");
    }
}
