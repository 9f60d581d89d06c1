//! The validator set, and conversions between the ledger's and commonware's types.

use anyhow::{Context, anyhow, ensure};
use commonware_codec::{DecodeExt, Encode, types::lazy::Lazy};
use commonware_consensus::{
    Viewable,
    simplex::{
        scheme::bls12381_multisig,
        types::{self, Proposal},
    },
    types::{Epoch, Round, View},
};
use commonware_cryptography::{
    bls12381::{
        certificate::multisig::Certificate,
        primitives::{
            group::{G2, Private},
            ops::aggregate,
            variant::MinSig,
        },
    },
    certificate::Signers,
    ed25519::PublicKey,
};
use commonware_utils::{Participant, ordered::BiMap};
use tallyhouse_ledger::{CertifiedHeader, Finalization, Genesis, ValidatorKey};
use tallyhouse_primitives::ClusterId;
use tallyhouse_rpc::AddressResolver;

use super::addresses::MeshAddresses;

pub(super) type Scheme = bls12381_multisig::Scheme<PublicKey, MinSig>;
/// Only a container: a payload is the BLAKE3 digest of a header.
pub(super) type Payload = commonware_cryptography::sha256::Digest;
pub(super) type SimplexVote = types::Vote<Scheme, Payload>;
pub(super) type SimplexCertificate = types::Certificate<Scheme, Payload>;
pub(super) type SimplexArtifact = types::Artifact<Scheme, Payload>;
pub(super) type SimplexFinalization = types::Finalization<Scheme, Payload>;

/// The validator set is fixed.
pub(super) const EPOCH: Epoch = Epoch::zero();

pub(super) struct Committee {
    pub scheme: Scheme,
    /// The validators in commonware's participant order, which is by ascending node key.
    pub members: Vec<(PublicKey, ClusterId)>,
    /// In participant order.
    pub addresses: MeshAddresses,
}

impl Committee {
    /// `genesis` comes from `Genesis::new`, which checks the proofs of possession.
    pub fn new(genesis: &Genesis, own: ClusterId, key: &ValidatorKey) -> anyhow::Result<Self> {
        let (mut members, mut signing_keys) = (Vec::new(), Vec::new());
        let validators = genesis.validators().as_slice();
        for config in validators {
            let cluster = config.cluster;
            let node_key = PublicKey::decode(config.identity.0.to_vec())?;
            signing_keys.push((
                node_key.clone(),
                G2::decode(config.validator_key.key.to_vec())?,
            ));
            members.push((node_key, cluster));
            ensure!(
                cluster != own || config.validator_key.key == key.compute_public_key().key,
                "the validator key is not that of cluster {own} in the genesis file"
            );
        }
        members.sort();
        let participants = BiMap::try_from(signing_keys).map_err(|error| anyhow!("{error}"))?;
        let private_key = Private::decode(key.to_scalar_bytes().to_vec())?;
        let scheme = Scheme::signer(
            &genesis.get_consensus_namespace(),
            participants,
            private_key,
        );
        let scheme = scheme.context("the validator key is not in the genesis file")?;
        let addresses = members.iter().map(|(_, cluster)| {
            let config = &validators[usize::from(cluster.0)];
            AddressResolver::new(config.consensus_address.clone())
        });
        let addresses = MeshAddresses::new(addresses.collect())?;
        Ok(Self {
            scheme,
            members,
            addresses,
        })
    }

    pub fn find_cluster(&self, node_key: &PublicKey) -> Option<ClusterId> {
        let index = self
            .members
            .binary_search_by_key(&node_key, |(key, _)| key)
            .ok()?;
        Some(self.members[index].1)
    }

    /// Returns the participants' clusters, in participant order.
    pub fn list_clusters(&self) -> Vec<ClusterId> {
        self.members.iter().map(|(_, cluster)| *cluster).collect()
    }

    /// Converts a finalization that the engine has verified.
    pub fn export_finalization(
        &self,
        genesis: &Genesis,
        source: &SimplexFinalization,
    ) -> Finalization {
        let Certificate { signers, signature } = &source.certificate;
        let clusters = signers
            .iter()
            .map(|signer| self.members[usize::from(signer)].1);
        let signature = signature.encode()[..]
            .try_into()
            .expect("a G1 point has 48 bytes");
        let (view, parent_view) = (source.view().get(), source.proposal.parent.get());
        Finalization::new(genesis, view, parent_view, clusters, signature)
    }

    /// Converts the finalization of a verified header, which may sign one of its descendants.
    pub fn import_finalization(&self, certified: &CertifiedHeader) -> SimplexFinalization {
        let source = &certified.finalization;
        let digest = certified
            .descendants
            .last()
            .unwrap_or(&certified.header)
            .compute_digest();
        let round = Round::new(EPOCH, View::new(source.view));
        let clusters = Vec::from_iter(source.list_signers());
        let participants = (0..).map(Participant::new).zip(&self.members);
        let signers = participants.filter(|(_, (_, cluster))| clusters.contains(cluster));
        let signers = Signers::new(self.members.len() as u32, signers.map(|(index, _)| index));
        let signature = aggregate::Signature::<MinSig>::decode(source.signature.to_vec());
        SimplexFinalization {
            proposal: Proposal::new(
                round,
                View::new(source.parent_view),
                Payload::from(digest.0),
            ),
            certificate: Certificate {
                signers: signers.expect("the signers are distinct participants"),
                signature: Lazy::from(signature.expect("a verified signature is a G1 point")),
            },
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use commonware_parallel::Sequential;
    use tallyhouse_ledger::testing::{TestChain, build_genesis_config, derive_validator_key};

    use super::*;

    pub fn create_committee(own: ClusterId) -> (TestChain, Committee) {
        create_sized_committee(10, own)
    }

    pub fn create_sized_committee(cluster_count: u16, own: ClusterId) -> (TestChain, Committee) {
        let mut config = build_genesis_config(cluster_count, 1);
        for cluster in &mut config.clusters {
            cluster.consensus_address = "localhost:1".into();
        }
        let chain = TestChain::from_config(config);
        let committee = Committee::new(&chain.genesis, own, &derive_validator_key(own)).unwrap();
        (chain, committee)
    }

    pub fn sign_nullify(signer: ClusterId, view: u64) -> SimplexVote {
        let (scheme, round) = (
            create_committee(signer).1.scheme,
            Round::new(EPOCH, View::new(view)),
        );
        SimplexVote::Nullify(types::Nullify::sign::<Payload>(&scheme, round).unwrap())
    }

    #[test]
    fn ledger_and_commonware_agree_on_certificates() {
        let (mut chain, committee) = create_committee(ClusterId(3));
        chain.commit_records(&[]);
        let mut certified = chain.certify_head();
        let verify = |finalization: &SimplexFinalization| {
            finalization.verify(&mut rand::rng(), &committee.scheme, &Sequential)
        };
        let imported = committee.import_finalization(&certified);
        assert!(verify(&imported));
        assert_eq!(
            committee.export_finalization(&chain.genesis, &imported),
            certified.finalization
        );
        certified.header.timestamp_ms += 1;
        assert!(!verify(&committee.import_finalization(&certified)));
    }

    /// The engine decodes these types from the vote, certificate and resolver channels.
    #[test]
    fn malformed_votes_and_certificates_are_decoded_in_bounded_memory() {
        use commonware_codec::Decode;
        use commonware_cryptography::certificate::Verifier as _;
        use tallyhouse_fuzz::fuzz_decoder;

        let (mut chain, committee) = create_committee(ClusterId(3));
        chain.commit_records(&[]);
        let finalization = committee.import_finalization(&chain.certify_head());
        let scheme = committee.scheme;
        let vote = types::Notarize::sign(&scheme, finalization.proposal.clone()).unwrap();
        fuzz_decoder(&SimplexVote::Notarize(vote).encode(), |bytes| {
            _ = SimplexVote::decode(bytes.to_vec());
        });
        let valid = types::Certificate::Finalization(finalization).encode();
        fuzz_decoder(&valid, |bytes| {
            let config = scheme.certificate_codec_config();
            let result = types::Certificate::<Scheme, Payload>::decode_cfg(bytes.to_vec(), &config);
            let is_valid = result.is_ok_and(|x| x.verify(&mut rand::rng(), &scheme, &Sequential));
            assert_eq!(is_valid, bytes == valid);
        });
    }
}
