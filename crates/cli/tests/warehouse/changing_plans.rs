//! Repeated queries whose plans change as a dictionary grows.

use tallyhouse_primitives::codec;
use tallyhouse_verifier::Answer;

use crate::{fixture::*, proof_trees::read_counter};

/// Runs `sql` after each of some new ports, and checks that at most half of the repetitions prove the
/// table again. The first forms of a plan do, and so may each coordinator that a failover reaches.
pub async fn assert_pieces_are_reused(sql: &str) {
    let fixture = Fixture::start_with_rows().await;
    let mut row_counts = Vec::new();
    for index in 0..12 {
        let insert = format!(
            "INSERT INTO calls (id, port) VALUES (0, '{index}-{}')",
            index % 2
        );
        run_sql(&fixture.owner, &insert).await.unwrap();
        query_lines(&fixture.owner, sql).await;
        row_counts.push(read_counter(&fixture, "proved_rows") - row_counts.iter().sum::<u64>());
    }
    let full_scans = row_counts.iter().filter(|x| **x > ROW_COUNT as u64 / 2);
    assert!(
        full_scans.count() <= row_counts.len() / 2,
        "the repetitions proved the table again: {row_counts:?} rows"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_query_reuses_its_pieces_after_a_new_dimension_value() {
    assert_pieces_are_reused("SELECT sum(dwell * id) FROM calls WHERE port NOT LIKE '%1'").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pieces_with_code_limits_give_exact_answers_and_bind_their_limits() {
    let fixture = Fixture::start_with_rows().await;
    fixture.grant_aggregate("min_group_size = 1").await;
    // The first filter passes one old row, the second none, and the third nearly all.
    let filters = [
        ("port LIKE '%Z'", 1),
        ("port LIKE '%-Z'", 0),
        ("port NOT LIKE '%Y'", ROW_COUNT),
    ];
    let mut saved_answer = None;
    for index in 0..6 {
        // The full pages of these rows become parts of later pieces.
        let port = format!("{index}-{}", ["Z", "Y"][index % 2]);
        let rows = vec![format!("(0, '{port}')"); 200].join(", ");
        let insert = format!("INSERT INTO calls (id, port) VALUES {rows}");
        run_sql(&fixture.owner, &insert).await.unwrap();
        for (filter, old_count) in filters {
            let sql = format!("SELECT count(*) FROM calls WHERE {filter}");
            let expected = [(old_count + 200 * (index as i64 / 2 + 1)).to_string()];
            assert_eq!(query_lines(&fixture.buyer, &sql).await, expected);
        }
        let sql = "SELECT sum(dwell * id) FROM calls WHERE port NOT LIKE '%Y'";
        saved_answer = run_sql(&fixture.owner, sql).await.unwrap().saved_answer;
    }
    assert_eq!(read_counter(&fixture, "rejected_pieces"), 0);

    let (saved_answer, genesis) = (saved_answer.unwrap(), fixture.network.genesis());
    saved_answer.verify(genesis).await.unwrap();
    let changes: [fn(&mut tallyhouse_plan::CodeLimits); 4] = [
        |limits| limits.clear(),
        |limits| limits.values_mut().for_each(|limit| *limit -= 1),
        |limits| limits.values_mut().for_each(|limit| *limit += 1),
        |limits| _ = limits.insert(3, 0),
    ];
    for change in changes {
        let mut forged = saved_answer.clone();
        for encoded in forged.iter_encoded_answers_mut() {
            let mut answer: Answer = codec::decode(encoded).unwrap();
            assert!(!answer.pieces[0].code_limits.is_empty());
            change(&mut answer.pieces[0].code_limits);
            *encoded = codec::encode(&answer).into();
        }
        forged.verify(genesis).await.unwrap_err();
    }
}
