//! Other validators' recent votes, which are returned to a signer that may have lost them.

use std::{collections::BTreeMap, fs, io, os::unix::fs::FileExt, path::PathBuf, time::Duration};

use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::{Epochable, Viewable, simplex::types::Vote, types::Epoch};
use parking_lot::Mutex;
use tallyhouse_primitives::{ClusterId, codec};
use tallyhouse_rpc::messages::sync::{MAX_REPORTED_VOTES, ViewEvidence};
use tokio::sync::Notify;

use super::committee::{SimplexCertificate, SimplexVote};

const WRITE_INTERVAL: Duration = Duration::from_millis(50);

/// A view, and whether the vote is a notarize. An honest validator signs at most one vote per key,
/// since its nullify and finalize exclude each other.
pub(super) type VoteKey = (u64, bool);

type VotesBySigner = BTreeMap<ClusterId, BTreeMap<VoteKey, Bytes>>;

pub(super) fn get_vote_key(vote: &SimplexVote) -> VoteKey {
    (vote.view().get(), matches!(vote, Vote::Notarize(_)))
}

/// The votes are not verified: the validator that asks for them checks their signatures.
pub(super) struct PeerVotes {
    path: PathBuf,
    votes: Mutex<VotesBySigner>,
    /// The highest certificate that has ended a view. The engine reports it again after a restart.
    certificate: Mutex<Option<SimplexCertificate>>,
    change: Notify,
}

impl PeerVotes {
    /// A missing or damaged file counts as empty.
    pub fn load(path: PathBuf) -> Self {
        let read_votes = || {
            let bytes = fs::read(&path).ok()?;
            let (length, rest) = bytes.split_first_chunk()?;
            codec::decode(rest.get(..u32::from_le_bytes(*length) as usize)?).ok()
        };
        Self {
            votes: Mutex::new(read_votes().unwrap_or_default()),
            certificate: Mutex::default(),
            change: Notify::new(),
            path,
        }
    }

    pub fn insert_vote(&self, signer: ClusterId, vote: &SimplexVote) {
        let mut votes = self.votes.lock();
        let signer_votes = votes.entry(signer).or_default();
        let entry = signer_votes.entry(get_vote_key(vote));
        entry.or_insert_with(|| vote.encode());
        if signer_votes.len() > MAX_REPORTED_VOTES {
            signer_votes.pop_first();
        }
        self.change.notify_one();
    }

    pub fn list_votes(&self, signer: ClusterId) -> Vec<Bytes> {
        let votes = self.votes.lock();
        let signer_votes = votes.get(&signer).into_iter().flat_map(BTreeMap::values);
        signer_votes.cloned().collect()
    }

    pub fn insert_certificate(&self, certificate: SimplexCertificate) {
        let mut highest = self.certificate.lock();
        if highest
            .as_ref()
            .is_none_or(|old| old.view() < certificate.view())
        {
            *highest = Some(certificate);
        }
    }

    pub fn get_view_evidence(&self, view: u64) -> ViewEvidence {
        let votes = self.votes.lock();
        let notarize_votes = votes
            .values()
            .filter_map(|signer_votes| signer_votes.get(&(view, true)));
        ViewEvidence {
            certificate: self.certificate.lock().as_ref().map(Encode::encode),
            notarize_votes: notarize_votes.cloned().collect(),
        }
    }

    /// Forgets the votes and the certificate of epochs before `epoch`, whose views would collide with its own.
    pub fn start_epoch(&self, epoch: Epoch) {
        for signer_votes in self.votes.lock().values_mut() {
            signer_votes.retain(|_, bytes| {
                SimplexVote::decode(bytes.clone()).is_ok_and(|x| x.epoch() >= epoch)
            });
        }
        self.certificate
            .lock()
            .take_if(|certificate| certificate.epoch() < epoch);
    }

    pub fn prune_votes(&self, finalized_view: u64) {
        for signer_votes in self.votes.lock().values_mut() {
            signer_votes.retain(|(view, _), _| *view > finalized_view);
        }
    }

    /// Keeps the file current. It is not synced, because votes are obsolete within one block.
    pub async fn write_changes(&self) {
        loop {
            self.change.notified().await;
            let (path, payload) = (self.path.clone(), codec::encode(&*self.votes.lock()));
            if let Err(error) = crate::run_blocking(move || overwrite_file(path, &payload)).await {
                tracing::debug!(%error, "cannot store other validators' votes");
            }
            tokio::time::sleep(WRITE_INTERVAL).await;
        }
    }
}

/// Writes in place, since ext4 starts a disk write for every truncation or rename over a file.
fn overwrite_file(path: PathBuf, payload: &[u8]) -> io::Result<()> {
    let mut options = fs::File::options();
    let file = options
        .write(true)
        .create(true)
        .truncate(false)
        .open(path)?;
    let length = (payload.len() as u32).to_le_bytes();
    file.write_all_at(&[&length, payload].concat(), 0)
}

#[cfg(test)]
mod tests {
    use tallyhouse_fuzz::fuzz_decoder;

    use super::{super::committee::tests::sign_nullify, *};

    impl PeerVotes {
        pub fn write_file(&self) {
            overwrite_file(self.path.clone(), &codec::encode(&*self.votes.lock())).unwrap();
        }
    }

    #[test]
    fn newest_votes_above_the_finalized_view_survive_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let (path, signer) = (directory.path().join("votes"), ClusterId(1));
        let votes = PeerVotes::load(path.clone());
        let last_view = MAX_REPORTED_VOTES as u64 + 3;
        let reload_votes = || {
            votes.write_file();
            PeerVotes::load(path.clone()).list_votes(signer)
        };
        (1..=last_view).for_each(|view| votes.insert_vote(signer, &sign_nullify(signer, view)));
        assert_eq!(reload_votes().len(), MAX_REPORTED_VOTES);
        assert!(votes.list_votes(ClusterId(2)).is_empty());
        votes.prune_votes(last_view - 1);
        assert_eq!(reload_votes(), [sign_nullify(signer, last_view).encode()]);

        fuzz_decoder(&fs::read(&path).unwrap(), |bytes| {
            fs::write(&path, bytes).unwrap();
            PeerVotes::load(path.clone());
        });
    }
}
