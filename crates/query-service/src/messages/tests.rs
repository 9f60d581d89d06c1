//! The encodings of the jobs that nodes exchange.

use tallyhouse_rpc::Rpc;

use super::*;

/// Lane `Bulk(300)`, first row 1,024 and level `Segment`.
const PIECE_ID: &str = "01 02ac02 8008 02";
/// Version `V3`, two capacity classes and no tables.
const PROOF: &str = "02 020506 00";
/// A column of each narrow integer type and a wide one, without blinders.
const SECRET: &str = "05 00010700 0101ac0200 02010100 03010300 0401000e00";
/// One piece without tables, whose plan has one key and two sums.
const PIECES: &str = "01 01020000 00 00";

/// Returns the value of `fields`, after checking that it has exactly that encoding.
fn decode_fields<T: Serialize + DeserializeOwned>(fields: &[&str]) -> T {
    let expected = fields.concat().replace(' ', "");
    let value = codec::decode(&hex::decode(&expected).unwrap()).unwrap();
    assert_eq!(hex::encode(codec::encode(&value)), expected);
    value
}

fn decode_job<I: JobId>(method: &str, id: &[&str]) -> I {
    assert_eq!(
        RunJob::<I>::METHOD,
        format!("/tallyhouse.v1.Query/{method}")
    );
    let call: RunJob<I> = decode_fields(&["02abcd", &id.concat(), "e807", "28"]);
    assert_eq!(call.request, [0xab, 0xcd].as_slice());
    assert_eq!((call.query_cpu_ms, call.later_cpu_ms), (1_000, 40));
    call.id
}

/// Returns a report of four cores, two ranks and one demoted table.
fn format_load_report() -> String {
    format!("a01f 02 0000 e807f403 01 0109 {}", "03".repeat(16))
}

fn decode_output<I: JobId>(output: &[&str]) -> Arc<I::Output> {
    let reply: <RunJob<I> as Rpc>::Response =
        decode_fields(&[&output.concat(), "e807", &format_load_report()]);
    assert_eq!(reply.cpu_us, 1_000);
    reply.output
}

#[test]
fn piece_jobs_keep_their_encoding() {
    let PieceId { units, .. } = decode_job("ProvePiece", &[PIECE_ID]);
    assert_eq!(units[0].first_row, 1_024);
    let piece = decode_output::<PieceId>(&["0100", PROOF, SECRET]);
    assert_eq!((piece.code_limits.len(), piece.covers.len()), (0, 1));
    let piece = decode_output::<PieceId>(&["8300 010209", "0100", PROOF, SECRET]);
    assert_eq!(piece.code_limits, CodeLimits::from([(2, 9)]));
}

#[test]
fn merge_and_range_jobs_keep_their_encoding() {
    decode_job::<Arc<MergeInput<ProvedPiece>>>("ProveMerge", &[PIECES, "00", SECRET]);
    let key_range = "01 01010300 010700";
    decode_job::<Arc<MergeInput<ProvedRange>>>("ProveRange", &[PIECES, key_range, SECRET]);
    let range = decode_output::<Arc<MergeInput<ProvedRange>>>(&["01 00 020001", "01", PROOF]);
    assert!(range.result.has_suppressed_groups && range.result.rows[0].cells.len() == 2);
}

#[test]
fn text_jobs_keep_their_encoding() {
    let id: TextsId = decode_job("ReadTexts", &[PIECE_ID, "01", &"84".repeat(32)]);
    assert_eq!(*id.digests, [[0x84; 32]]);
    assert_eq!(*decode_output::<TextsId>(&["01 026162"]), ["ab"]);
}

#[test]
fn load_probes_keep_their_encoding() {
    assert_eq!(GetWorkerLoad::METHOD, "/tallyhouse.v1.Query/GetWorkerLoad");
    let GetWorkerLoad(keys) = decode_fields(&["01", &"07".repeat(32)]);
    assert_eq!(keys[0].0, [7; 32]);
    let reply: <GetWorkerLoad as Rpc>::Response =
        decode_fields(&["03 000102", &format_load_report()]);
    assert_eq!(
        format!("{:?}", reply.job_states),
        "[Cached, Pending, Missing]"
    );
    let load = format!("{:?}", reply.load);
    for expected in ["millicores: 4000", "backlog_ms: 1000, share_permille: 500"] {
        assert!(load.contains(expected), "{load}");
    }
}

#[test]
fn encodings_match_their_pins() {
    tallyhouse_fuzz::pin_calls!(
        RunJob<Arc<MergeInput<ProvedRange>>>,
        RunJob<JointPieceId>,
        ListShareShards,
        ProveShare,
        SendShareMessage,
        crate::scheduler::messages::GetJobProgress,
        crate::audit::generations::FingerprintId
    )
    .check_suite("jobs");
}
