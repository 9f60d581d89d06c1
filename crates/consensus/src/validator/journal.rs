//! Adds a validator's lost votes to its Simplex journal, so that the engine does not contradict them.

use std::{
    collections::{BTreeSet, HashSet},
    num::NonZeroUsize,
};

use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::{
    Epochable,
    simplex::types::{Artifact, Attributable, Vote},
};
use commonware_cryptography::certificate::{Scheme as _, Verifier as _};
use commonware_parallel::Sequential;
use commonware_runtime::{
    ReadOptions,
    buffer::paged::{CacheRef, page_size},
    tokio::Context,
};
use commonware_storage::journal::{
    Error,
    segmented::variable::{Config, Journal},
};
use commonware_utils::NZUsize;
use tallyhouse_ledger::Genesis;

use super::{
    committee::{EPOCH, Payload, Scheme, SimplexVote},
    peer_votes::get_vote_key,
};

pub(super) const REPLAY_BUFFER_BYTES: NonZeroUsize = NZUsize!(64 << 10);
pub(super) const WRITE_BUFFER_BYTES: NonZeroUsize = NZUsize!(16 << 10);
/// Part of the journal's format: commonware truncates a journal written with another page size.
const PAGE_BYTES: u32 = 4_096;

pub(super) fn get_partition_name(genesis: &Genesis, is_twin: bool) -> String {
    format!("v1-{}-{}", genesis.network_id(), u8::from(is_twin))
}

pub(super) fn create_page_cache() -> CacheRef {
    CacheRef::new(page_size(PAGE_BYTES), NZUsize!(64))
}

/// Returns the vote in `bytes` if the signer of `scheme` signed it.
fn decode_own_vote(scheme: &Scheme, bytes: Bytes) -> Option<SimplexVote> {
    let (vote, rng) = (SimplexVote::decode(bytes).ok()?, &mut rand::rng());
    let (signer, is_valid) = match &vote {
        Vote::Notarize(vote) => (vote.signer(), vote.verify(rng, scheme, &Sequential)),
        Vote::Finalize(vote) => (vote.signer(), vote.verify(rng, scheme, &Sequential)),
        Vote::Nullify(vote) => (
            vote.signer(),
            vote.verify::<_, Payload>(rng, scheme, &Sequential),
        ),
    };
    (is_valid && signer == scheme.me()?.index() && vote.epoch() == EPOCH).then_some(vote)
}

/// Appends those of `reported_votes` that this validator signed after `finalized_view` and that the
/// journal lacks, and returns their number. The engine must not be running.
pub(super) async fn restore_votes(
    context: Context,
    genesis: &Genesis,
    scheme: &Scheme,
    reported_votes: BTreeSet<Bytes>,
    finalized_view: u64,
) -> Result<usize, Error> {
    let config = Config {
        partition: get_partition_name(genesis, false),
        compression: None,
        codec_config: scheme.certificate_codec_config(),
        page_cache: create_page_cache(),
        write_buffer: WRITE_BUFFER_BYTES,
    };
    let journal = Journal::<_, Artifact<Scheme, Payload>>::init(context, config).await?;
    let replay = journal.replay(0, 0, REPLAY_BUFFER_BYTES, ReadOptions::DONT_CACHE);
    let (mut replay, mut keys) = (replay.await?, HashSet::new());
    while let Some(entry) = replay.next().await {
        let vote = match entry?.3 {
            Artifact::Notarize(vote) => Vote::Notarize(vote),
            Artifact::Nullify(vote) => Vote::Nullify(vote),
            Artifact::Finalize(vote) => Vote::Finalize(vote),
            _ => continue,
        };
        keys.insert(get_vote_key(&vote));
    }
    let (mut journal, mut restored_count) = (replay.finish()?, 0);
    let votes = reported_votes.into_iter();
    for vote in votes.filter_map(|bytes| decode_own_vote(scheme, bytes)) {
        let key @ (view, _) = get_vote_key(&vote);
        // The engine panics on a journal with both a nullify and a finalize of one view.
        if view > finalized_view && keys.insert(key) {
            (journal, ..) = journal.append(view, &vote.into()).await?;
            restored_count += 1;
        }
    }
    journal.sync_all().await?;
    Ok(restored_count)
}

#[cfg(test)]
mod tests {
    use commonware_codec::Encode;
    use commonware_runtime::{Runner as _, tokio as runtime};
    use tallyhouse_fuzz::fuzz_decoder;
    use tallyhouse_primitives::ClusterId;

    use super::{
        super::committee::tests::{create_committee, sign_nullify},
        *,
    };

    const OWN: ClusterId = ClusterId(1);

    #[test]
    fn only_own_missing_votes_above_the_finalized_view_are_restored() {
        let (directory, (chain, committee)) = (tempfile::tempdir().unwrap(), create_committee(OWN));
        let restore = |votes: &[(ClusterId, u64)]| {
            let votes = votes
                .iter()
                .map(|(id, view)| sign_nullify(*id, *view).encode());
            let config = runtime::Config::new().with_storage_directory(directory.path());
            runtime::Runner::new(config).start(|context| {
                restore_votes(
                    context,
                    &chain.genesis,
                    &committee.scheme,
                    votes.collect(),
                    5,
                )
            })
        };
        assert_eq!(
            restore(&[(OWN, 5), (OWN, 6), (ClusterId(2), 7)]).unwrap(),
            1
        );
        assert_eq!(restore(&[(OWN, 6), (OWN, 7), (OWN, 8)]).unwrap(), 2);
        assert_eq!(restore(&[(OWN, 6), (OWN, 7), (OWN, 8)]).unwrap(), 0);
    }

    #[test]
    fn changed_votes_are_refused() {
        let (scheme, vote) = (
            create_committee(OWN).1.scheme,
            sign_nullify(OWN, 6).encode(),
        );
        assert!(decode_own_vote(&scheme, vote.clone()).is_some());
        fuzz_decoder(&vote, |bytes| {
            let decoded = decode_own_vote(&scheme, Bytes::copy_from_slice(bytes));
            assert!(decoded.is_none() || bytes == vote);
        });
    }
}
