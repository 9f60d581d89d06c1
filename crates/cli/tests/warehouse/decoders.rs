//! Fuzzes the decoding of every call's request and response, and of the types that files hold.
//! Decoders of private types and of framed files are fuzzed in their own crates.

use tallyhouse_client::SavedAnswer;
use tallyhouse_fuzz::{fuzz_decoder, fuzz_type};
use tallyhouse_ledger::{Snapshot, testing::TestChain};
use tallyhouse_ledger_types::{Block, CertifiedHeader, Genesis, Record, Voucher};
use tallyhouse_materializer::{GetViewCommitments, SignViews, ViewData};
use tallyhouse_primitives::Signed;
use tallyhouse_query_service::messages::{
    GetWorkerLoad, ProveMerge, ProvePiece, ReadTexts, SetWaiterCount, ShareDemand, SummarizeValues,
};
use tallyhouse_rpc::{
    Rpc, RpcError,
    messages::{
        audit::*, chain::*, credit::*, health::*, ingest::*, payment::*, query::*, state::*,
        stream::*, sync::*, usage::*, version::*,
    },
};
use tallyhouse_verifier::Answer;

macro_rules! fuzz_calls {
    ($($name:ident: $($call:ty),*;)*) => {$(
        #[test]
        fn $name() {
            $(
                fuzz_type::<$call>(&[]);
                fuzz_type::<Result<<$call as Rpc>::Response, RpcError>>(&[]);
            )*
        }
    )*};
}

fuzz_calls! {
    chain_calls: SubmitRecord, GetHeader, GetStatus, GetClock, GetVersion, ListQuotas;
    ingest_calls: RequestCredit, SubmitBatches, GetReceipt, ProposeChunk, CheckPendingChunk, GetRewriteSignature, ProbeLink, FetchObject;
    query_calls: AnswerQuery, FetchAnswer, ProvePiece, ProveMerge, GetWorkerLoad, ReadTexts, SummarizeValues;
    stream_calls: AwaitStream, FetchFrame;
    scheduler_calls: SetWaiterCount, ShareDemand;
    audit_calls: DiscloseShards, CompareFingerprints;
    payment_calls: LockAccount, PayVoucher, ReportDiscard, ExchangeSubtotals;
    health_calls: GetStorageHealth, GetViewHealth, ListAvoidedWorkers;
    state_calls: ReadState, ReadDictionary, ReadManifest;
    sync_calls: GetBlocks, GetSnapshot, GetCandidate, GetRecoveryReport, GetViewEvidence, ForwardRecord;
    snapshot_calls: OpenSnapshot, ReadSnapshotChunk;
    view_calls: SignViews, GetViewCommitments, ListScanUsage;
}

#[test]
fn answers_views_and_vouchers() {
    fuzz_type::<Answer>(&[]);
    fuzz_type::<SavedAnswer>(&[]);
    fuzz_type::<ViewData>(&[]);
    fuzz_type::<Signed<Voucher>>(&[]);
}

#[test]
fn blocks_and_snapshots() {
    let mut chain = TestChain::new(4, 1);
    chain.commit_records(&[]);
    fuzz_type::<Record>(&[]);
    fuzz_type::<Block>(&chain.blocks);
    fuzz_type::<CertifiedHeader>(&[chain.certify_head()]);
    fuzz_type::<Snapshot>(&[chain.state.to_snapshot()]);
}

#[test]
fn genesis_file() {
    let text = serde_json::to_vec(&TestChain::new(4, 1).genesis.to_file_config()).unwrap();
    fuzz_decoder(&text, |bytes| {
        _ = serde_json::from_slice(bytes).map(Genesis::new)
    });
}
