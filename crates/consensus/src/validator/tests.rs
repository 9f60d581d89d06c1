//! Quorums of real engines in one process, which start from prepared journals and logs.

#[cfg(feature = "byzantine")]
mod handover;

use std::{fs, net::Ipv4Addr, ops::Range, path::PathBuf, sync::Arc, time::Duration};

use commonware_consensus::{
    simplex::types::{Artifact, Finalize, Notarization, Notarize, Nullify, Proposal, Vote},
    types::{Round, View},
};
use commonware_parallel::Sequential;
use commonware_runtime::{Runner as _, tokio as runtime};
use commonware_utils::non_empty;
use tallyhouse_ledger::testing::{
    TestChain, build_genesis_config, derive_node_key, derive_user_key, derive_validator_key,
};
use tallyhouse_ledger_types::{Block, Genesis, MAX_DESCENDANT_HEADERS, Operation, StateReader};
use tallyhouse_primitives::{ClusterId, Identity};
use tallyhouse_rpc::{Clock, MembershipTracker, Pool, Router, serve_router};
use tempfile::TempDir;
use tokio::{net::TcpListener, task::JoinSet, time::timeout};

use super::{
    committee::{Committee, Payload, Scheme, SimplexArtifact, SimplexVote},
    journal::{append_artifacts, get_partition_name},
    peer_votes::PeerVotes,
};
use crate::{
    Consensus, ConsensusConfig, ValidatorConfig,
    peers::get_validator,
    store::{Entry, Store},
    tests::create_replica,
};

/// Bounds a hang.
const TIMEOUT: Duration = Duration::from_secs(120);
const RECIPIENT: Identity = Identity([7; 32]);

/// A stopped network. The blocks of `chain` are not final, and the first of them has a transfer.
struct Fixture {
    chain: TestChain,
    /// The blocks before those of `chain`.
    final_blocks: Vec<Block>,
    /// Of the epoch of the last block.
    committees: Vec<Committee>,
    directory: TempDir,
}

impl Fixture {
    /// Returns a network of `3f + 1` validators.
    fn new(max_faulty_clusters: u16, block_count: usize) -> Self {
        let mut fixture = Self::from_chain(Self::create_chain(
            3 * max_faulty_clusters + 1,
            max_faulty_clusters,
        ));
        (1..block_count).for_each(|_| drop(fixture.chain.commit_records(&[])));
        fixture
    }

    fn build_proposal(&self, block: &Block) -> Proposal<Payload> {
        let (header, committee) = (&block.header, &self.committees[0]);
        let view_offset = committee.validators.view_offset();
        Proposal::new(
            Round::new(committee.get_epoch(), View::new(header.view - view_offset)),
            View::new(header.parent_view - view_offset),
            Payload::from(header.compute_digest().0),
        )
    }

    fn create_chain(cluster_count: u16, max_faulty_clusters: u16) -> TestChain {
        let mut config = build_genesis_config(cluster_count, 1);
        config.max_faulty_clusters = max_faulty_clusters;
        // A loopback address of its own keeps the ports free after these listeners close.
        let host = Ipv4Addr::new(
            127,
            rand::random_range(2..255),
            rand::random(),
            rand::random_range(2..255),
        );
        let mut listeners = Vec::new();
        for cluster in &mut config.clusters {
            for address in [
                &mut cluster.consensus_address,
                &mut cluster.nodes[0].address,
            ] {
                let listener = std::net::TcpListener::bind((host, 0)).unwrap();
                *address = listener.local_addr().unwrap().to_string();
                listeners.push(listener);
            }
        }
        TestChain::from_config(config)
    }

    /// Makes the blocks of `chain` final, and adds that of the transfer.
    fn from_chain(mut chain: TestChain) -> Self {
        let final_blocks = std::mem::take(&mut chain.blocks);
        let transfer = Operation::Transfer {
            recipient: RECIPIENT,
            amount: 1,
        };
        chain
            .execute_operation(&derive_user_key(0), transfer)
            .unwrap();
        let validators = chain.epochs.latest();
        let create_committee = |id| Committee::new(validators, &derive_validator_key(id)).unwrap();
        Self {
            committees: validators
                .list_clusters()
                .filter_map(create_committee)
                .collect(),
            chain,
            final_blocks,
            directory: TempDir::new().unwrap(),
        }
    }

    fn list_quorum(&self) -> Range<usize> {
        0..self.committees[0].validators.quorum()
    }

    fn get_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(index.to_string())
    }

    fn sign_notarize(&self, index: usize, block: &Block) -> Notarize<Scheme, Payload> {
        Notarize::sign(&self.committees[index].scheme, self.build_proposal(block)).unwrap()
    }

    fn sign_nullify(&self, index: usize, block: &Block) -> SimplexArtifact {
        Artifact::Nullify(
            Nullify::sign::<Payload>(
                &self.committees[index].scheme,
                self.build_proposal(block).round,
            )
            .unwrap(),
        )
    }

    fn certify_block(&self, signers: Range<usize>, block: &Block) -> [SimplexArtifact; 2] {
        let votes = Vec::from_iter(signers.map(|index| self.sign_notarize(index, block)));
        let notarization = Notarization::from_notarizes(
            &self.committees[0].scheme,
            non_empty![@votes.iter()],
            &Sequential,
        );
        [
            Artifact::Notarization(notarization.unwrap()),
            Artifact::Certification(self.build_proposal(block).round, true),
        ]
    }

    fn store_blocks(&self, index: usize) {
        let (store, _) =
            Store::open(&self.get_directory(index), &create_replica(&self.chain)).unwrap();
        for block in &self.final_blocks {
            let certified = self.chain.certify_header(&block.header, usize::MAX);
            store
                .append_entry(&Entry::Finalized(block.clone(), certified.into()))
                .unwrap();
        }
        for block in &self.chain.blocks {
            store
                .append_entry(&Entry::Candidate(block.clone()))
                .unwrap();
        }
    }

    fn store_journal(&self, index: usize, artifacts: &[SimplexArtifact]) {
        let config =
            runtime::Config::new().with_storage_directory(self.get_directory(index).join("votes"));
        runtime::Runner::new(config)
            .start(|context| append_artifacts(context, &self.committees[index], artifacts))
            .unwrap();
    }

    /// Makes the rest of the quorum time out in view 1, and keep the finalize vote of validator 0
    /// and the notarize votes of `notarizers`. Returns the finalize vote.
    fn store_lost_finalize_vote(&self, notarizers: Range<usize>) -> SimplexVote {
        let block = &self.chain.blocks[0];
        let finalize = Vote::Finalize(
            Finalize::sign(&self.committees[0].scheme, self.build_proposal(block)).unwrap(),
        );
        for index in self.list_quorum().skip(1) {
            self.store_blocks(index);
            self.store_journal(
                index,
                &[
                    Artifact::Notarize(self.sign_notarize(index, block)),
                    self.sign_nullify(index, block),
                ],
            );
            let votes = PeerVotes::load(self.get_directory(index).join("peer-votes.v1"));
            votes.insert_vote(ClusterId(0), &finalize);
            for signer in notarizers.clone() {
                votes.insert_vote(
                    ClusterId(signer as u16),
                    &Vote::Notarize(self.sign_notarize(signer, block)),
                );
            }
            votes.write_file();
        }
        finalize
    }

    /// Runs exactly a quorum, and checks that each validator finalizes a new block that extends the
    /// first prepared one.
    #[tokio::main]
    async fn check_resumption(&self) {
        let (genesis, mut tasks, mut nodes) = (&self.chain.genesis, JoinSet::new(), Vec::new());
        for index in self.list_quorum() {
            nodes.push(
                start_validator(
                    genesis,
                    ClusterId(index as u16),
                    self.get_directory(index),
                    &mut tasks,
                )
                .await,
            );
        }
        for node in nodes {
            let chain = timeout(TIMEOUT, node.wait_until_caught_up())
                .await
                .expect("the chain resumes");
            assert_eq!(chain.get_latest().state.get_account(RECIPIENT).balance, 1);
            assert!(chain.get_latest().height() > self.chain.state.header().height);
            let blocks = chain.list_after(0);
            for block in [&blocks[0], &blocks[blocks.len() - 1]] {
                self.chain.epochs.verify_header(&block.certified).unwrap();
            }
        }
    }
}

async fn start_validator(
    genesis: &Arc<Genesis>,
    cluster: ClusterId,
    directory: PathBuf,
    tasks: &mut JoinSet<anyhow::Result<()>>,
) -> Consensus {
    let (node, addresses) = (
        get_validator(cluster),
        &genesis.initial_membership().clusters[usize::from(cluster.0)],
    );
    let (key, router) = (derive_node_key(node), Router::default());
    let listener = TcpListener::bind(&addresses.nodes[0].address)
        .await
        .unwrap();
    let tracker = Arc::new(MembershipTracker::open(genesis.clone(), &directory));
    let memberships = tracker.subscribe();
    tokio::spawn(serve_router(
        listener,
        move || memberships.borrow().clone(),
        key.clone(),
        router.clone(),
    ));
    let config = ConsensusConfig {
        genesis: genesis.clone(),
        tracker,
        node,
        pool: Pool::new(genesis.clone(), Some(&key)),
        validator: Some(ValidatorConfig {
            key: derive_validator_key(cluster),
            epoch_file: super::EpochFile::new(&directory.join("state"), genesis, key.identity()),
            listen_address: addresses.consensus_address.parse().unwrap(),
        }),
        key,
        directory,
        clock: Clock::default(),
        misbehavior: Default::default(),
    };
    Consensus::start(config, &router, tasks).unwrap()
}

#[test]
fn chain_resumes_after_more_unfinalized_blocks_than_a_certificate_links() {
    // Each unfinalized view is an open file. A node raises this limit when it starts.
    let mut limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    limit.current = limit.maximum;
    rustix::process::setrlimit(rustix::process::Resource::Nofile, limit).unwrap();
    let fixture = Fixture::new(1, MAX_DESCENDANT_HEADERS + 10);
    let blocks = &fixture.chain.blocks;
    let certificates = Vec::from_iter(
        blocks
            .iter()
            .flat_map(|block| fixture.certify_block(1..4, block)),
    );
    // Validator 0 has an empty disk, and fetches every block.
    for index in fixture.list_quorum().skip(1) {
        let votes = blocks
            .iter()
            .map(|block| fixture.sign_nullify(index, block));
        fixture.store_blocks(index);
        fixture.store_journal(index, &Vec::from_iter(votes.chain(certificates.clone())));
    }
    fixture.check_resumption();
}

#[test]
fn restored_finalize_vote_gets_its_notarization_from_kept_votes() {
    for max_faulty_clusters in [1, 6] {
        let fixture = Fixture::new(max_faulty_clusters, 1);
        fixture.store_lost_finalize_vote(fixture.list_quorum());
        fixture.check_resumption();
    }
}

#[test]
fn restored_finalize_vote_that_only_one_relay_kept_gets_its_notarization() {
    let (fixture, relay_index) = (Fixture::new(6, 1), 1);
    let finalize = fixture.store_lost_finalize_vote(0..0);
    let sign_vote = |index| Vote::Notarize(fixture.sign_notarize(index, &fixture.chain.blocks[0]));
    for index in fixture.list_quorum().skip(1) {
        let path = fixture.get_directory(index).join("peer-votes.v1");
        fs::remove_file(&path).unwrap();
        let votes = PeerVotes::load(path);
        votes.insert_vote(ClusterId(index as u16), &sign_vote(index));
        if index == relay_index {
            votes.insert_vote(ClusterId(0), &sign_vote(0));
            votes.insert_vote(ClusterId(0), &finalize);
        }
        votes.write_file();
    }
    fixture.check_resumption();
}

#[test]
fn journal_with_a_lone_finalize_vote_gets_its_notarization_from_a_peer() {
    let fixture = Fixture::new(1, 1);
    let finalize = fixture.store_lost_finalize_vote(0..0);
    fixture.store_journal(0, &[finalize.into()]);
    fixture.store_journal(1, &fixture.certify_block(1..4, &fixture.chain.blocks[0]));
    fixture.check_resumption();
}

#[test]
fn damaged_journal_files_do_not_keep_a_needed_validator_out() {
    let fixture = Fixture::new(1, 3);
    let blocks = fixture.chain.blocks.iter();
    let certificates = Vec::from_iter(blocks.flat_map(|block| fixture.certify_block(0..3, block)));
    for index in fixture.list_quorum() {
        fixture.store_blocks(index);
        fixture.store_journal(index, &certificates);
    }
    let partition = get_partition_name(fixture.chain.genesis.validators(), false);
    let entries = fs::read_dir(fixture.get_directory(0).join("votes").join(partition)).unwrap();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.sort();
    fs::write(&paths[0], [0xff; 10_000]).unwrap();
    fs::remove_file(&paths[1]).unwrap();
    std::os::unix::fs::symlink(fixture.directory.path(), &paths[1]).unwrap();
    fixture.check_resumption();
}

#[test]
fn encodings_match_their_pins() {
    tallyhouse_fuzz::EncodingPins::default()
        .add_type::<Entry>("LogEntry")
        .add_type::<super::compact_block::CompactBlock>("CompactBlock")
        .add_type::<tallyhouse_ledger_types::Operation>("Operation")
        .add_type::<tallyhouse_ledger_types::MembershipAction>("MembershipAction")
        .add_type::<tallyhouse_ledger_types::MembershipChange>("MembershipChange")
        .add_type::<tallyhouse_ledger_types::ParameterName>("ParameterName")
        .add_type::<tallyhouse_plan::QueryPlan>("QueryPlan")
        .add_type::<tallyhouse_schema::Derivation>("Derivation")
        .add_type::<tallyhouse_schema::NoiseMode>("NoiseMode")
        .check_suite("consensus");
}
