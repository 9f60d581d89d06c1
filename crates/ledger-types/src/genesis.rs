//! The genesis file: the only trust anchor of nodes and clients.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{ClusterId, Digest, Geometry, Identity, LedgerRules};

use crate::{
    EpochChange, FORMAT_VERSION, Membership, Placement, Restoration, ValidatorPublicKey,
    ValidatorSet,
};

/// The time in which a header becomes final, and an answer at it is proved, fetched and verified.
const MIN_ANSWER_TIME_MS: u64 = 2_000;
/// The skew also has to cover the delay of a proposal.
const MIN_CLOCK_SKEW_MS: u64 = 250;
/// A buyer's first query can wait for two release points, within a default timeout of 30 s.
const MAX_RELEASE_INTERVAL_MS: u64 = 10_000;

/// The content of a genesis file. [`Genesis::new`] validates it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenesisConfig {
    /// The format of the state at height 0. At most [`FORMAT_VERSION`].
    pub version: u16,
    /// The timestamp of the header at height 0, in milliseconds since the Unix epoch.
    pub timestamp_ms: u64,
    /// Indexed by [`ClusterId`].
    pub clusters: Vec<ClusterConfig>,
    /// `f`: the number of clusters that may be Byzantine.
    pub max_faulty_clusters: u16,
    pub geometry: Geometry,
    /// The encoded verifier key of the reference string.
    #[serde(with = "serde_bytes")]
    pub verifier_key: Vec<u8>,
    /// The key that issues and redeems credits.
    pub treasury: Identity,
    pub initial_balances: Vec<(Identity, u64)>,
    pub parameters: Parameters,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterConfig {
    /// The account that receives the cluster's revenue.
    pub operator: Identity,
    /// Indexed by `NodeId::index`. Node 0 is the validator.
    pub nodes: Vec<NodeConfig>,
    pub validator_key: ValidatorPublicKey,
    /// The `host:port` of the validator's consensus listener.
    pub consensus_address: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeConfig {
    pub identity: Identity,
    /// The `host:port` of the node's RPC listener.
    pub address: String,
}

/// A genesis file without the field keeps the meaning that it had in formats 1 to 3.
fn get_omitted_run_length() -> u32 {
    8
}

/// A genesis file without the field keeps the meaning that it had in formats 1 to 5.
fn get_omitted_rows_per_credit() -> u64 {
    25_000_000
}

/// The time limits, quotas and payment terms of a network.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Parameters {
    /// The largest accepted difference between a header's timestamp and a validator's clock.
    pub max_clock_skew_ms: u64,
    /// The largest age of the header that an answer names, at delivery.
    pub max_header_age_ms: u64,
    /// The first header of each interval of this length is a release point.
    pub release_interval_ms: u64,
    /// The most consecutive segments that share a replica set. The first runs of a table are shorter.
    #[serde(default = "get_omitted_run_length")]
    pub run_length: u32,
    /// Writers use the first, and later ones only while the earlier ones are busy.
    pub stream_lane_count: u8,
    pub bulk_lane_count: u16,
    /// The credits that `CreateTable` locks until the table is dropped.
    pub table_deposit: u64,
    /// A table's row quota is its deposit times this number.
    #[serde(default = "get_omitted_rows_per_credit")]
    pub rows_per_deposit_credit: u64,
    /// The encoded size of a table's grants, views and dictionaries is at most its deposit times this.
    pub metadata_bytes_per_deposit_credit: u64,
    pub max_tables_per_namespace: u32,
    pub max_grants_per_table: u32,
    pub max_views_per_table: u32,
    /// The limit on one writer's unexpired sessions in one table.
    pub max_sessions_per_writer: u32,
    /// The number of retained transaction outcomes at which keys without credits are refused. Each
    /// credit of a signer raises its limit by one, up to twice this number.
    pub max_unfunded_outcomes: u32,
    /// The share of each dictionary's capacity, and of the metadata quota, that one writer other
    /// than the owner may fill.
    pub dictionary_quota_percent: u8,
    /// The share of each settlement that goes to the cluster's operator.
    pub operator_share_percent: u8,
    /// The unpaid answers that a cluster gives a buyer for one table in one day.
    pub credit_window_answers: u64,
    /// The time between `CloseEscrow` and `WithdrawEscrow`, in which operators settle.
    pub escrow_withdrawal_delay_ms: u64,
}

impl Parameters {
    /// Returns the number of the UTC day of `timestamp_ms`. Each day has its own credit window.
    pub fn get_credit_day(timestamp_ms: u64) -> u64 {
        timestamp_ms / 86_400_000
    }

    /// Returns the limit on a writer's sessions at which it can start no resumable load. A tenth of the
    /// quota is kept for sessions that expire, so a writer is never locked out.
    pub fn compute_load_session_limit(&self) -> u64 {
        u64::from(self.max_sessions_per_writer) * 9 / 10
    }

    /// Checks that a new network can serve tables with these parameters. [`Genesis::new`] accepts
    /// more, because the files of existing networks must stay readable.
    pub fn check_new_network(&self) -> Result<(), GenesisError> {
        if self.release_interval_ms > MAX_RELEASE_INTERVAL_MS {
            return Err(GenesisError::OutOfRange {
                name: "release_interval_ms",
                actual: self.release_interval_ms,
                min: 1,
                max: MAX_RELEASE_INTERVAL_MS,
            });
        }
        let (skew_ms, age_ms) = (self.max_clock_skew_ms, self.max_header_age_ms);
        let min_age_ms =
            (skew_ms.saturating_add(self.release_interval_ms)).saturating_add(MIN_ANSWER_TIME_MS);
        let minimums = [
            ("max_clock_skew_ms", skew_ms, MIN_CLOCK_SKEW_MS),
            ("max_header_age_ms", age_ms, min_age_ms),
            ("table_deposit", self.table_deposit, 1),
            ("rows_per_deposit_credit", self.rows_per_deposit_credit, 1),
            (
                "metadata_bytes_per_deposit_credit",
                self.metadata_bytes_per_deposit_credit,
                1,
            ),
            (
                "max_tables_per_namespace",
                self.max_tables_per_namespace.into(),
                1,
            ),
            // Loads may use nine tenths of the sessions, rounded down.
            (
                "max_sessions_per_writer",
                self.max_sessions_per_writer.into(),
                2,
            ),
            (
                "max_unfunded_outcomes",
                self.max_unfunded_outcomes.into(),
                1,
            ),
        ];
        match minimums.into_iter().find(|(_, actual, min)| actual < min) {
            Some((name, actual, min)) => Err(GenesisError::TooSmall { name, actual, min }),
            None => Ok(()),
        }
    }
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            max_clock_skew_ms: 1_000,
            max_header_age_ms: 10_000,
            release_interval_ms: 1_000,
            run_length: 32,
            stream_lane_count: 16,
            bulk_lane_count: 4_096,
            table_deposit: 1_000,
            rows_per_deposit_credit: 50_000_000,
            metadata_bytes_per_deposit_credit: 128 << 10,
            max_tables_per_namespace: 1_000,
            max_grants_per_table: 10_000,
            max_views_per_table: 16,
            max_sessions_per_writer: 100_000,
            max_unfunded_outcomes: 250_000,
            dictionary_quota_percent: 40,
            operator_share_percent: 20,
            credit_window_answers: 32,
            escrow_withdrawal_delay_ms: 300_000,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("genesis {name} is {actual}, expected {min} to {max}")]
    OutOfRange {
        name: &'static str,
        actual: u64,
        min: u64,
        max: u64,
    },
    #[error("genesis {name} is {actual}, expected at least {min} for a usable network")]
    TooSmall {
        name: &'static str,
        actual: u64,
        min: u64,
    },
    #[error("genesis geometry {0:?} is not supported")]
    UnsupportedGeometry(Geometry),
    #[error("genesis lists the node identity {0} more than once")]
    DuplicateNode(Identity),
    #[error("the validator key of cluster {cluster} {reason}")]
    InvalidValidatorKey {
        cluster: ClusterId,
        reason: &'static str,
    },
    #[error("the sum of the genesis initial_balances exceeds {}", u64::MAX)]
    SupplyOverflow,
    #[error("a validator key of the genesis file's restoration is not a point of G2")]
    InvalidRestoration,
}

/// The fields of a [`GenesisConfig`] other than its operator set. They never change.
#[derive(Debug, Clone)]
pub struct FixedConfig {
    pub version: u16,
    pub timestamp_ms: u64,
    pub geometry: Geometry,
    pub verifier_key: Vec<u8>,
    pub treasury: Identity,
    pub initial_balances: Vec<(Identity, u64)>,
    pub parameters: Parameters,
}

/// A validated genesis file. The current clusters, nodes and `f` are in the state's [`Membership`].
#[derive(Debug)]
pub struct Genesis {
    config: FixedConfig,
    network_id: Digest,
    original_network_id: Digest,
    restored_start: Option<RestoredStart>,
    supported_version: u16,
    /// As the file lists them.
    clusters: Vec<ClusterConfig>,
    membership: Arc<Membership>,
    placement: Arc<Placement>,
    validators: Arc<ValidatorSet>,
    seeds: Vec<String>,
    seeds_path: Option<PathBuf>,
}

/// The end of epoch 0 of a restored network.
#[derive(Debug)]
pub struct RestoredStart {
    pub restoration: Restoration,
    pub change: Arc<EpochChange>,
    /// Those of epoch 1.
    pub validators: Arc<ValidatorSet>,
}

impl GenesisConfig {
    /// Returns the default `f` of a network of `cluster_count` clusters.
    pub fn compute_default_max_faulty(cluster_count: usize) -> u16 {
        let limit = cluster_count.saturating_sub(1) / 3;
        (cluster_count / 10).max(1).min(limit) as u16
    }

    fn check_ranges(&self) -> Result<(), GenesisError> {
        let check = |name, actual: u64, min, max| match (min..=max).contains(&actual) {
            true => Ok(()),
            false => Err(GenesisError::OutOfRange {
                name,
                actual,
                min,
                max,
            }),
        };
        check("version", self.version.into(), 1, FORMAT_VERSION.into())?;
        let cluster_count = self.clusters.len() as u64;
        check("cluster count", cluster_count, 4, 1_024)?;
        for cluster in &self.clusters {
            check("nodes per cluster", cluster.nodes.len() as u64, 1, 1_024)?;
        }
        let faulty = self.max_faulty_clusters.into();
        check("max_faulty_clusters", faulty, 1, (cluster_count - 1) / 3)?;
        let parameters = &self.parameters;
        let age_ms = parameters.max_header_age_ms;
        check("max_header_age_ms", age_ms, 1_000, 86_400_000)?;
        check(
            "max_clock_skew_ms",
            parameters.max_clock_skew_ms,
            1,
            age_ms / 2,
        )?;
        check(
            "release_interval_ms",
            parameters.release_interval_ms,
            1,
            age_ms / 2,
        )?;
        check("run_length", parameters.run_length.into(), 1, 1 << 20)?;
        check(
            "stream_lane_count",
            parameters.stream_lane_count.into(),
            1,
            64,
        )?;
        check(
            "dictionary_quota_percent",
            parameters.dictionary_quota_percent.into(),
            1,
            100,
        )?;
        check(
            "operator_share_percent",
            parameters.operator_share_percent.into(),
            0,
            100,
        )?;
        check(
            "credit_window_answers",
            parameters.credit_window_answers,
            1,
            1 << 20,
        )
    }
}

impl Genesis {
    /// Validates `config`, including every validator's proof of possession (about 1 ms each).
    pub fn new(config: GenesisConfig) -> Result<Self, GenesisError> {
        let genesis = Self::from_trusted(config)?;
        genesis.validators.verify_possession()?;
        Ok(genesis)
    }

    /// Validates `config` except for the proofs of possession, for short-lived clients.
    ///
    /// # Soundness
    ///
    /// [`Genesis::new`] must have accepted the same `config` before. Otherwise one validator can
    /// choose a key that forges finalizations.
    pub fn from_trusted(config: GenesisConfig) -> Result<Self, GenesisError> {
        config.check_ranges()?;
        if !config.geometry.is_supported() {
            return Err(GenesisError::UnsupportedGeometry(config.geometry));
        }
        let mut balances = config.initial_balances.iter();
        balances
            .try_fold(0u64, |sum, (_, balance)| sum.checked_add(*balance))
            .ok_or(GenesisError::SupplyOverflow)?;
        let mut identities = BTreeSet::new();
        for node in config.clusters.iter().flat_map(|cluster| &cluster.nodes) {
            if !identities.insert(node.identity) {
                return Err(GenesisError::DuplicateNode(node.identity));
            }
        }
        let membership = Membership {
            version: 0,
            clusters: config.clusters.iter().cloned().map(Into::into).collect(),
            max_faulty_clusters: config.max_faulty_clusters,
            parameters: config.parameters.clone(),
        };
        let rules = LedgerRules::new(config.version);
        let network_id = Digest::hash_value("tallyhouse/genesis/v1", &config);
        Ok(Self {
            network_id,
            original_network_id: network_id,
            restored_start: None,
            seeds: Vec::new(),
            seeds_path: None,
            supported_version: FORMAT_VERSION,
            validators: Arc::new(ValidatorSet::new(network_id, &membership)?),
            placement: Arc::new(Placement::new(&membership, &config.parameters, rules)),
            membership: Arc::new(membership),
            clusters: config.clusters,
            config: FixedConfig {
                version: config.version,
                timestamp_ms: config.timestamp_ms,
                geometry: config.geometry,
                verifier_key: config.verifier_key,
                treasury: config.treasury,
                initial_balances: config.initial_balances,
                parameters: config.parameters,
            },
        })
    }

    /// Returns the genesis of the network that continues from `restoration`, in place of any earlier one.
    pub fn with_restoration(self, restoration: Restoration) -> Result<Self, GenesisError> {
        let content = (self.original_network_id, &restoration);
        let network_id = Digest::hash_value("tallyhouse/restored-genesis/v1", &content);
        let initial = ValidatorSet::new(network_id, &self.membership)?;
        let change = restoration.build_epoch_change(&initial);
        let validators = (initial.apply_update(change.boundary.header, &change.update))
            .ok_or(GenesisError::InvalidRestoration)?;
        Ok(Self {
            network_id,
            validators: initial.into(),
            restored_start: Some(RestoredStart {
                restoration,
                change: change.into(),
                validators: validators.into(),
            }),
            ..self
        })
    }

    pub fn restored_start(&self) -> Option<&RestoredStart> {
        self.restored_start.as_ref()
    }

    pub fn restoration(&self) -> Option<&Restoration> {
        Some(&self.restored_start()?.restoration)
    }

    /// The id of the network before its first restoration.
    pub fn original_network_id(&self) -> &Digest {
        &self.original_network_id
    }

    /// Returns the content of the genesis file, without its restoration.
    pub fn to_file_config(&self) -> GenesisConfig {
        let config = self.config.clone();
        GenesisConfig {
            version: config.version,
            timestamp_ms: config.timestamp_ms,
            clusters: self.clusters.clone(),
            max_faulty_clusters: self.membership.max_faulty_clusters,
            geometry: config.geometry,
            verifier_key: config.verifier_key,
            treasury: config.treasury,
            initial_balances: config.initial_balances,
            parameters: config.parameters,
        }
    }

    /// Returns whether the network may have loads of format 1, which reserved no lane.
    pub fn may_have_unreserved_loads(&self) -> bool {
        !LedgerRules::new(self.config().version).has_lane_reservations
    }

    /// Imitates a release whose [`FORMAT_VERSION`] is `version`, for tests of upgrades.
    pub fn with_supported_version(mut self, version: u16) -> Self {
        self.supported_version = version;
        self
    }

    /// The newest format that this process reads and executes.
    pub fn supported_version(&self) -> u16 {
        self.supported_version
    }

    pub fn config(&self) -> &FixedConfig {
        &self.config
    }

    /// The initial values. Those that a [`ParameterName`](crate::ParameterName) names can change:
    /// see [`Membership::parameters`].
    pub fn parameters(&self) -> &Parameters {
        &self.config.parameters
    }

    pub fn geometry(&self) -> Geometry {
        self.config.geometry
    }

    /// The digest of the genesis file, which every signature covers.
    pub fn network_id(&self) -> &Digest {
        &self.network_id
    }

    /// The membership at height 0. It serves only the first contact with a network, and the tools
    /// that create one.
    pub fn initial_membership(&self) -> &Arc<Membership> {
        &self.membership
    }

    /// The placement of every segment, lane and table for which the state stores none.
    pub fn initial_placement(&self) -> &Arc<Placement> {
        &self.placement
    }

    /// The validators of consensus epoch 0.
    pub fn validators(&self) -> &Arc<ValidatorSet> {
        &self.validators
    }

    /// Adds the `host:port` of nodes that may have joined later. They are not trusted.
    pub fn with_seeds(self, seeds: Vec<String>) -> Self {
        Self { seeds, ..self }
    }

    pub fn seeds(&self) -> &[String] {
        &self.seeds
    }

    /// Names the file in which later seeds are published.
    pub fn with_seeds_path(self, path: PathBuf) -> Self {
        Self {
            seeds_path: Some(path),
            ..self
        }
    }

    pub fn seeds_path(&self) -> Option<&Path> {
        self.seeds_path.as_deref()
    }
}
