//! Pins the encodings of the public calls and files. Private types are pinned in their own crates.

use std::{fs, path::Path};

use tallyhouse_client::SavedAnswer;
use tallyhouse_ledger::Snapshot;
use tallyhouse_ledger_types::{
    Block, GenesisConfig, Operation, Record, Rejection, internal::entry::Entry,
};
use tallyhouse_materializer::{GetViewCommitments, SignViews, ViewData, ViewFile};
use tallyhouse_query_service::messages::*;
use tallyhouse_rpc::{
    RpcError,
    messages::{
        audit::*, chain::*, health::*, ingest::*, mutation::*, noise::*, payment::*, query::*,
        state::*, stream::*, sync::*, usage::*, version::*,
    },
};

#[test]
fn encodings_match_their_pins() {
    let pins = tallyhouse_fuzz::pin_calls! {
        CreateNoiseSecret, StoreNoiseSecret, FetchNoiseSecret,
        tallyhouse_rpc::messages::membership::GetMembership,
        tallyhouse_rpc::messages::membership::ListConflictingVotes,
        tallyhouse_rpc::messages::credit::RequestCredit,
        FindRows, GetRewriteSignature,
        SubmitRecord, GetHeader, GetStatus, GetClock, GetVersion, ListQuotas, SubmitBatches, GetReceipt,
        ProposeChunk, CheckPendingChunk, GetRewriteSignature, ProbeLink, FetchObject, AnswerQuery, FetchAnswer,
        SummarizeValues,
        ProvePiece, ProveMerge, GetWorkerLoad, ReadTexts, AuditView, LockAccount, PayVoucher,
        ReportDiscard, ExchangeSubtotals, GetStorageHealth, GetViewHealth, ListAvoidedWorkers, ReadState,
        ReadDictionary, ReadManifest, GetBlocks, GetSnapshot, GetCandidate, GetPendingRecord,
        GetRecoveryReport, GetViewEvidence, ForwardRecord, OpenSnapshot, ReadSnapshotChunk,
        SignViews, GetViewCommitments, ListScanUsage, SetWaiterCount, ShareDemand, DiscloseShards,
        CompareFingerprints, AwaitStream, FetchFrame
    };
    pins.add_type::<Result<(), RpcError>>("RpcError")
        .add_type::<GenesisConfig>("GenesisConfig")
        .add_type::<Block>("Block")
        .add_type::<Record>("Record")
        .add_type::<Operation>("Operation")
        .add_type::<tallyhouse_ledger_types::MembershipAction>("MembershipAction")
        .add_type::<tallyhouse_ledger_types::MembershipChange>("MembershipChange")
        .add_type::<tallyhouse_ledger_types::ParameterName>("ParameterName")
        .add_type::<tallyhouse_schema::Column>("Column")
        .add_type::<tallyhouse_schema::NoiseMode>("NoiseMode")
        .add_type::<Rejection>("Rejection")
        .add_type::<Entry>("Entry")
        .add_type::<Snapshot>("Snapshot")
        .add_type::<SavedAnswer>("SavedAnswer")
        .add_type::<tallyhouse_storage::Mutation>("Mutation")
        .add_type::<ViewData>("ViewData")
        .add_type::<ViewFile>("ViewFile")
        .add_type::<tallyhouse_ledger_types::Restoration>("Restoration")
        .add_type::<tallyhouse_node::Manifest>("BackupManifest")
        .check_suite("public");
}

#[test]
fn audit_witness_encodings_match_their_pins() {
    tallyhouse_fuzz::pin_calls! { CommitAuditWitnesses }.check_suite("audits");
}

/// Returns the concatenated text files at or below `path`.
fn read_texts(path: &Path) -> String {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|x| read_texts(&x.unwrap().path())).collect(),
        Err(_) => fs::read_to_string(path).unwrap_or_default(),
    }
}

#[test]
fn every_call_has_a_pin() {
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let [source, pins] =
        ["crates", "tests/fixtures/encodings"].map(|x| read_texts(&repository.join(x)));
    let prefix = concat!("/tallyhouse", ".v");
    let mut methods = Vec::from_iter(source.split('"').filter(|text| text.starts_with(prefix)));
    // Tests define calls of their own, and format the names of others.
    methods.retain(|method| !method.contains(".Test/") && !method.contains('{'));
    assert!(methods.len() > 40, "{methods:?}");
    methods.retain(|method| !pins.contains(&format!("digest {method} ")));
    assert!(methods.is_empty(), "no pin_calls! lists {methods:?}");
}
