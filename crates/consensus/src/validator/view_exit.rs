//! Lets a validator leave a view for which it has restored a finalize vote.
//!
//! It must not nullify that view, and the engine panics in a view that it can neither leave nor
//! nullify. So the journal needs a certificate of that view or a later one before the engine starts.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    time::Duration,
};

use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt};
use commonware_consensus::{
    Epochable, Viewable,
    simplex::types::{Artifact, Attributable, Certificate, Notarization, Notarize, Proposal, Vote},
};
use commonware_cryptography::certificate::Verifier as _;
use commonware_parallel::Sequential;
use commonware_utils::{Participant, non_empty};
use futures::{StreamExt, future, stream};
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::{
    Pool,
    messages::sync::{GetViewEvidence, ViewEvidence},
};

use super::{
    Validator,
    committee::{Committee, Payload, Scheme, SimplexArtifact, SimplexCertificate, SimplexVote},
};
use crate::peers::list_other_validators;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Waits for the journal entries that take the engine past `view`.
pub(super) async fn fetch_exit_artifacts(
    validator: &Validator,
    committee: &Committee,
    pool: &Pool,
    view: u64,
) -> Vec<SimplexArtifact> {
    let config = &validator.node.config;
    let peers = list_other_validators(&committee.validators, config.node.cluster);
    let responses = peers.into_iter().map(|peer| {
        stream::repeat(peer)
            .filter_map(move |peer| poll_evidence(pool, peer, view))
            .boxed()
    });
    let mut collector = EvidenceCollector {
        committee,
        view,
        notarize_votes: HashMap::new(),
        certified_views: HashSet::new(),
    };
    let mut artifacts = stream::select_all(responses)
        .flat_map(|evidence| stream::iter(collector.add_evidence(evidence)))
        .map(|certificate| build_artifacts(validator, committee, pool, certificate))
        // One notarized block may be unavailable while a later certificate is usable.
        .buffer_unordered(usize::MAX)
        .filter_map(future::ready)
        .boxed();
    artifacts
        .next()
        .await
        .expect("the peers are polled without end")
}

async fn poll_evidence(pool: &Pool, peer: NodeId, view: u64) -> Option<ViewEvidence> {
    tokio::time::sleep(POLL_INTERVAL).await;
    pool.call(peer, &GetViewEvidence { view }, REQUEST_TIMEOUT)
        .await
        .ok()
}

/// A notarization ends its view only once it is certified, which promises that its block is durable.
async fn build_artifacts(
    validator: &Validator,
    committee: &Committee,
    pool: &Pool,
    certificate: SimplexCertificate,
) -> Option<Vec<SimplexArtifact>> {
    match &certificate {
        Certificate::Nullification(_) => Some(vec![certificate.into()]),
        Certificate::Notarization(Notarization { proposal, .. }) => {
            let id = committee.build_block_id(proposal.payload, proposal.view());
            validator.certify_block(&id, pool).await;
            let certification = Artifact::Certification(proposal.round, true);
            Some(vec![certificate.into(), certification])
        }
        // A finalization takes effect through the tip.
        Certificate::Finalization(_) => None,
    }
}

struct EvidenceCollector<'a> {
    committee: &'a Committee,
    view: u64,
    /// The verified votes in `view`. The lost journal may have had their only notarization.
    notarize_votes: HashMap<Proposal<Payload>, BTreeMap<Participant, Notarize<Scheme, Payload>>>,
    /// The views of the certificates found so far, and whether each was a notarization.
    certified_views: HashSet<(u64, bool)>,
}

impl EvidenceCollector<'_> {
    /// Returns the new, verified certificates of `view` or above.
    fn add_evidence(&mut self, evidence: ViewEvidence) -> Vec<SimplexCertificate> {
        let committee = self.committee;
        let config = committee.scheme.certificate_codec_config();
        let received = evidence
            .certificate
            .and_then(|bytes| SimplexCertificate::decode_cfg(bytes, &config).ok());
        let votes = evidence
            .notarize_votes
            .into_iter()
            .take(committee.members.len());
        let mut certificates = Vec::from_iter(
            votes
                .filter_map(|bytes| self.add_vote(bytes))
                .chain(received),
        );
        certificates.retain(|certificate| {
            let key @ (view, _) = (
                certificate.view().get(),
                matches!(certificate, Certificate::Notarization(_)),
            );
            view >= self.view
                && certificate.epoch() == committee.get_epoch()
                && !self.certified_views.contains(&key)
                && certificate.verify(&mut rand::rng(), &committee.scheme, &Sequential)
                && self.certified_views.insert(key)
        });
        certificates
    }

    /// Returns the notarization that the vote in `bytes` completes.
    fn add_vote(&mut self, bytes: Bytes) -> Option<SimplexCertificate> {
        let committee = self.committee;
        let Vote::Notarize(vote) = SimplexVote::decode(bytes).ok()? else {
            return None;
        };
        let is_known = self
            .notarize_votes
            .get(&vote.proposal)
            .is_some_and(|votes| votes.contains_key(&vote.signer()));
        if is_known
            || vote.view().get() != self.view
            || vote.epoch() != committee.get_epoch()
            || !vote.verify(&mut rand::rng(), &committee.scheme, &Sequential)
        {
            return None;
        }
        let votes = self
            .notarize_votes
            .entry(vote.proposal.clone())
            .or_default();
        votes.insert(vote.signer(), vote);
        if votes.len() < committee.validators.quorum() {
            return None;
        }
        let notarization = Notarization::from_notarizes(
            &committee.scheme,
            non_empty![@votes.values()],
            &Sequential,
        );
        notarization.ok().map(Certificate::Notarization)
    }
}
