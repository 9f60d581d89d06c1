//! The leader schedule.

use commonware_consensus::{
    simplex::elector::{Config, Elector, Scheduled, Terms},
    types::Round,
};
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::{Participant, ordered::Set};
use tallyhouse_ledger::Genesis;
use tallyhouse_primitives::{ClusterId, Digest};

use super::committee::Scheme;

/// Returns the cluster that leads `view`. Each rotation of `n` views is a new permutation of the
/// clusters, so faulty clusters that are consecutive in one rotation are not in the next.
pub fn elect_leader(genesis: &Genesis, view: u64) -> ClusterId {
    let cluster_count = genesis.validators().cluster_count() as u64;
    let rotation = view / cluster_count;
    let mut clusters = Vec::from_iter(genesis.validators().list_clusters());
    clusters.sort_by_cached_key(|cluster| {
        Digest::hash_value(
            "tallyhouse/leader/v1",
            &(genesis.network_id(), rotation, cluster),
        )
    });
    clusters[(view % cluster_count) as usize]
}

#[derive(Clone)]
pub(super) struct ShuffledRotations {
    pub genesis: std::sync::Arc<Genesis>,
    /// In participant order.
    pub clusters: Vec<ClusterId>,
}

impl Config<Scheme> for ShuffledRotations {
    type Elector = Self;

    fn build(self, _: &Set<PublicKey>) -> Self {
        self
    }
}

impl Elector<Scheme> for ShuffledRotations {
    type Mode = Scheduled;

    fn terms(&self) -> Terms {
        Terms::rotating()
    }

    fn elect(&self, round: Round, _: ()) -> Participant {
        let leader = elect_leader(&self.genesis, round.view().get());
        let index = self.clusters.iter().position(|cluster| *cluster == leader);
        Participant::from_usize(index.expect("every cluster is a participant"))
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_ledger::testing::TestChain;

    use super::*;

    #[test]
    fn each_rotation_is_a_different_permutation() {
        let genesis = TestChain::new(10, 1).genesis;
        let [mut first, mut second] = [10..20, 20..30]
            .map(|views| Vec::from_iter(views.map(|view| elect_leader(&genesis, view))));
        assert_ne!(first, second);
        first.sort();
        second.sort();
        assert_eq!(first, Vec::from_iter(genesis.validators().list_clusters()));
        assert_eq!(first, second);
    }
}
