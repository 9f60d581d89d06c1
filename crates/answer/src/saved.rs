//! Answers saved to a file, and their offline verification.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::atomic::{AtomicBool, Ordering},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyhouse_client_types::{
    ClientError, ErrorKind, StateEvidence, TableSnapshot, read_table_access, report_unknown_table,
};
use tallyhouse_field::Backend;
use tallyhouse_ledger_types::{
    CertifiedHeader, EpochChange, EpochHistory, Genesis, StateProof, TableName,
};
use tallyhouse_opening::VerifierKey;
use tallyhouse_plan::QueryPlan;
use tallyhouse_primitives::{AnswerRules, Digest, Identity, codec};
use tallyhouse_schema::{ColumnIndex, Dictionaries, Dictionary};
use tallyhouse_sql::{
    Bindings, Datum, NamedView, SqlType, Statement, WindowScope, parse_statement,
};
use tallyhouse_verifier::{Answer, NoCache};

use crate::{
    Expectations, QueryResponse,
    evaluation::{
        AnswerSource, PlanAnswer, QueryRecord, RecordingCatalog, compile_query, compute_plan_id,
    },
    rewrites::PlanRewrite,
    views::find_view,
};

/// Ends in the format version.
const FILE_SIGNATURE: &[u8] = b"tallyhouse answer 1\n";

/// A query with everything needed to derive its rows again from the signed state. It holds no rows
/// of its own: verification plans the SQL anew, and checks the proofs against those plans.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SavedAnswer {
    network_id: Digest,
    #[serde(with = "codec::Extension::<3>")]
    pub window_scope: WindowScope,
    pub sql: String,
    /// The value of `now()`, in microseconds since the Unix epoch.
    pub now_microseconds: i64,
    /// The values of `$1`, `$2`, ... in PostgreSQL's text format.
    pub parameters: Vec<Option<String>>,
    /// A missing or `None` entry is inferred from the SQL.
    pub parameter_types: Vec<Option<SqlType>>,
    /// The identity whose grants applied.
    pub requester: Identity,
    /// The identity whose tables and views unqualified names refer to.
    pub namespace: Identity,
    /// From the genesis file's validators to those of `certified`.
    #[serde(with = "codec::Extension::<4>")]
    epoch_changes: Vec<EpochChange>,
    certified: Option<CertifiedHeader>,
    tables: BTreeMap<TableName, (StateProof, Dictionaries)>,
    /// By the id of a plan, the header of its answer's state proofs, if that is not `certified`.
    #[serde(with = "codec::Extension::<4>")]
    answer_headers: BTreeMap<Digest, CertifiedHeader>,
    views: BTreeMap<TableName, StateProof>,
    /// By the id of a plan, in whose place `answers` has a stable form.
    #[serde(with = "codec::Extension::<4>")]
    rewrites: BTreeMap<Digest, PlanRewrite>,
    answers: BTreeMap<Digest, Bytes>,
}

struct SavedSource<'a> {
    saved: &'a SavedAnswer,
    /// Verified, as are the `answer_headers` of `saved`.
    certified: &'a CertifiedHeader,
    genesis: &'a Genesis,
    verifier_key: VerifierKey,
    /// Set when the query asks for a total that the file lacks.
    lacks_total: &'a AtomicBool,
}

impl SavedAnswer {
    /// `epochs` has those of all headers in `record`.
    pub fn new<C>(
        genesis: &Genesis,
        epochs: &EpochHistory,
        requester: Identity,
        namespace: Identity,
        sql: &str,
        bindings: &Bindings,
        record: QueryRecord<C>,
    ) -> Self {
        let snapshots = || {
            record
                .tables
                .iter()
                .map(|(name, (snapshot, _))| (name.clone(), snapshot))
        };
        let certified =
            (snapshots().next()).map(|(_, snapshot)| snapshot.evidence.certified.clone());
        let header = certified
            .as_ref()
            .map(|x| x.header)
            .filter(|x| AnswerRules::new(x.version).has_generations);
        let answer_headers = BTreeMap::from_iter(
            (record.answers.iter())
                .filter(|(_, x)| header.is_some_and(|header| header != x.certified.header))
                .map(|(id, x)| (*id, CertifiedHeader::clone(&x.certified))),
        );
        let headers = answer_headers.values().chain(&certified);
        let epoch = headers.map(|x| x.header.epoch).max().unwrap_or(0);
        Self {
            epoch_changes: epochs
                .list_changes()
                .take(epoch as usize)
                .cloned()
                .collect(),
            network_id: *genesis.network_id(),
            window_scope: bindings.window_scope,
            sql: sql.to_owned(),
            now_microseconds: bindings.now_microseconds,
            parameters: bindings
                .parameters
                .iter()
                .map(|value| (!value.is_null()).then(|| value.to_string()))
                .collect(),
            parameter_types: bindings.parameter_types.clone(),
            requester,
            namespace,
            certified,
            answer_headers,
            tables: snapshots()
                .map(|(name, snapshot)| {
                    (
                        name,
                        (
                            snapshot.evidence.proof.clone(),
                            snapshot.dictionaries.clone(),
                        ),
                    )
                })
                .collect(),
            views: (record.views.iter())
                .map(|(name, (_, proof))| (name.clone(), proof.clone()))
                .collect(),
            rewrites: record.rewrites,
            answers: record
                .answers
                .iter()
                .map(|(id, answer)| (*id, answer.encoded.clone()))
                .collect(),
        }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let body = codec::encode(self);
        [FILE_SIGNATURE, &compute_checksum(&body).0, &body].concat()
    }

    /// Returns the name of each parameter's declared type, or `None` if the SQL determines it.
    pub fn list_parameter_types(&self) -> Vec<Option<String>> {
        let get_name = |index: usize| Some(self.parameter_types.get(index).copied()??.to_string());
        (0..self.parameters.len()).map(get_name).collect()
    }

    /// Exposes each plan's encoded result and proofs. [`Self::verify`] rejects any change to them.
    pub fn iter_encoded_answers_mut(&mut self) -> impl Iterator<Item = &mut Bytes> {
        self.answers.values_mut()
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, ClientError> {
        let rest = bytes
            .strip_prefix(FILE_SIGNATURE)
            .and_then(<[u8]>::split_first_chunk);
        let (checksum, body) = rest.ok_or_else(|| {
            ClientError::verification("the file is not a saved answer of format version 1")
        })?;
        if compute_checksum(body).0 != *checksum {
            return Err(ClientError::verification(
                "the file was changed or truncated",
            ));
        }
        codec::decode(body).map_err(ClientError::verification)
    }

    /// Returns the rows that the saved proofs establish for [`Self::sql`], without any network access.
    ///
    /// # Soundness
    ///
    /// The file chooses the SQL, the tables and the header, and any key can create a table of any name.
    /// The caller checks the response's commitments, or uses [`Self::verify_with_expectations`].
    pub async fn verify(&self, genesis: &Genesis) -> Result<QueryResponse, ClientError> {
        let expectations = Expectations::default();
        Ok(self
            .verify_with_expectations(genesis, &expectations)
            .await?
            .0)
    }

    /// As [`Self::verify`], for an answer that must meet `expectations`. The caller still shows the SQL
    /// and the other public fields to the user.
    ///
    /// It also returns the window scope of the rows. Release 0.2 did not store it, but only under the
    /// scope `shown` does a query leave out the proof of a total.
    pub async fn verify_with_expectations(
        &self,
        genesis: &Genesis,
        expectations: &Expectations,
    ) -> Result<(QueryResponse, WindowScope), ClientError> {
        Backend::get_selected().map_err(ClientError::invalid)?;
        let lacks_total = AtomicBool::new(false);
        let evaluate =
            |scope| Box::pin(self.evaluate_query(genesis, expectations, scope, &lacks_total));
        let result = evaluate(self.window_scope).await;
        if self.window_scope == WindowScope::AllRows
            && lacks_total.load(Ordering::Relaxed)
            && let Ok(shown) = evaluate(WindowScope::ShownData).await
            && !result
                .as_ref()
                .is_ok_and(|all| all.output.rows == shown.output.rows)
        {
            return Ok((shown, WindowScope::ShownData));
        }
        Ok((result?, self.window_scope))
    }

    async fn evaluate_query(
        &self,
        genesis: &Genesis,
        expectations: &Expectations,
        window_scope: WindowScope,
        lacks_total: &AtomicBool,
    ) -> Result<QueryResponse, ClientError> {
        if self.network_id != *genesis.network_id() {
            let message = format!(
                "the answer is from network {}, expected {}",
                self.network_id,
                genesis.network_id()
            );
            return Err(ClientError::verification(message));
        }
        let certified = self
            .certified
            .as_ref()
            .ok_or_else(|| ClientError::verification("the answer names no header"))?;
        let mut epochs =
            (expectations.epochs.clone()).unwrap_or_else(|| EpochHistory::new(genesis));
        for (epoch, change) in (0..).zip(&self.epoch_changes) {
            if change.boundary.header.epoch != epoch {
                return Err(ClientError::verification(format!(
                    "the answer lacks the end of epoch {epoch}"
                )));
            }
            epochs.add_change(change)?;
        }
        for certified in self.answer_headers.values().chain([certified]) {
            epochs.verify_header(certified)?;
        }
        self.check_times(genesis, expectations, certified.header.timestamp_ms)?;
        let Ok(Statement::Query(query)) = parse_statement(&self.sql) else {
            return Err(ClientError::verification(
                "the saved statement is not a query",
            ));
        };
        let verifier_key =
            codec::decode(&genesis.config().verifier_key).map_err(ClientError::invalid)?;
        let catalog = RecordingCatalog::new(
            SavedSource {
                saved: self,
                certified,
                genesis,
                verifier_key,
                lacks_total,
            },
            self.namespace,
        );
        let to_datum = |text: &Option<String>| text.as_deref().map_or(Datum::Null, Datum::from);
        let bindings = Bindings {
            now_microseconds: self.now_microseconds,
            parameters: self.parameters.iter().map(to_datum).collect(),
            parameter_types: self.parameter_types.clone(),
            window_scope,
        };
        let output = catalog
            .execute_query(&query, &bindings)
            .await
            .map_err(|error| match error.kind {
                ErrorKind::Verification => error,
                _ => ClientError::verification(error),
            })?;
        let response = QueryResponse::new(output, &catalog.take_record());
        expectations.check_tables(&response.commitments)?;
        expectations.check_views(self.views.keys())?;
        Ok(response)
    }

    fn check_times(
        &self,
        genesis: &Genesis,
        expectations: &Expectations,
        signed_at_ms: u64,
    ) -> Result<(), ClientError> {
        let now_ms = u64::try_from(self.now_microseconds / 1_000).unwrap_or(0);
        // With a later `now()`, an old state would prove that a recent period has no rows.
        let parameters = genesis.parameters();
        let max_lead_ms = parameters.max_header_age_ms + parameters.max_clock_skew_ms;
        let lead_ms = now_ms.saturating_sub(signed_at_ms);
        if lead_ms > max_lead_ms {
            return Err(ClientError::verification(format!(
                "the query's now() is {lead_ms} ms after its signed state, expected at most {max_lead_ms} ms"
            )));
        }
        expectations.check_age("the signed state", signed_at_ms)?;
        expectations.check_age("the query's now()", now_ms)
    }
}

/// Detects damage to fields that no proof covers, such as the spelling of the SQL.
fn compute_checksum(body: &[u8]) -> Digest {
    Digest::hash_bytes("tallyhouse/saved-answer/v1", body)
}

impl AnswerSource for SavedSource<'_> {
    const IS_SAVED: bool = true;

    type Charge = Infallible;

    fn can_discard_for_free(charge: &Infallible) -> bool {
        match *charge {}
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, ClientError> {
        Ok(work())
    }

    async fn read_table(&self, name: &TableName) -> Result<TableSnapshot, ClientError> {
        let (proof, saved_dictionaries) = self
            .saved
            .tables
            .get(name)
            .ok_or_else(|| report_unknown_table(name))?;
        let read = proof.verify(&self.certified.header, |state| {
            read_table_access(state, name, self.saved.requester)
        })?;
        let (table, access) = read.ok_or_else(|| report_unknown_table(name))?;
        let mut snapshot = TableSnapshot {
            joined: None,
            table,
            access,
            dictionaries: Dictionaries::new(),
            evidence: StateEvidence {
                certified: self.certified.clone(),
                proof: proof.clone(),
            },
        };
        let is_required = |x: &ColumnIndex| {
            saved_dictionaries.contains_key(x) || !snapshot.can_omit_dictionary(*x)
        };
        let columns = Vec::from_iter(snapshot.iter_unread_dictionaries().filter(is_required));
        self.add_dictionaries(&mut snapshot, &columns).await?;
        Ok(snapshot)
    }

    /// A dictionary that the file lacks counts as empty, and so fails its check.
    async fn add_dictionaries(
        &self,
        snapshot: &mut TableSnapshot,
        columns: &[ColumnIndex],
    ) -> Result<(), ClientError> {
        let saved_table = self.saved.tables.get(&snapshot.table.definition.name);
        for column in columns {
            let saved = saved_table.and_then(|(_, dictionaries)| dictionaries.get(column));
            let saved = saved.cloned().unwrap_or_else(Dictionary::default);
            let dictionary = snapshot.table.head.verify_dictionary(*column, &saved, [])?;
            snapshot.dictionaries.insert(*column, dictionary);
        }
        Ok(())
    }

    async fn read_view(
        &self,
        name: &TableName,
    ) -> Result<Option<(NamedView, StateProof)>, ClientError> {
        let Some(proof) = self.saved.views.get(name) else {
            return Ok(None);
        };
        let view = proof.verify(&self.certified.header, |state| find_view(state, name))?;
        Ok(view.map(|(_, definition)| (definition, proof.clone())))
    }

    fn can_answer_plan(&self, plan_id: &Digest) -> bool {
        self.saved.answers.contains_key(plan_id) || self.saved.rewrites.contains_key(plan_id)
    }

    fn find_rewrite(&self, table: &TableSnapshot, plan: &QueryPlan) -> Option<PlanRewrite> {
        let rewrite = self.saved.rewrites.get(&compute_plan_id(table, plan))?;
        compile_query(self.genesis, table, plan)
            .is_ok()
            .then(|| rewrite.clone())
    }

    fn record_missing_total(&self) {
        self.lacks_total.store(true, Ordering::Relaxed);
    }

    async fn answer_plan(
        &self,
        table: &TableSnapshot,
        plan: &QueryPlan,
    ) -> Result<PlanAnswer<Infallible>, ClientError> {
        let plan_id = compute_plan_id(table, plan);
        let encoded = self.saved.answers.get(&plan_id);
        let encoded = encoded.ok_or_else(|| {
            ClientError::verification(
                "the file has no proof for the query's plan; if an earlier release saved it, that release's plan could give a wrong value, so run the query again",
            )
        })?;
        let query = compile_query(self.genesis, table, plan)?;
        let mut answer = Answer::decode(&query, encoded).map_err(ClientError::verification)?;
        // A reused answer is from another header. `query` has the digest of each table's head at the
        // file's header, and verification requires the same heads, and so the same rows, at that one.
        let certified = self
            .saved
            .answer_headers
            .get(&plan_id)
            .unwrap_or(self.certified);
        // Earlier formats omit that header, since their answers read only the head from its state.
        if !AnswerRules::new(self.certified.header.version).has_generations {
            answer.manifest.replace_head(table.evidence.proof.clone());
        }
        let encoded = codec::encode(&answer).into();
        PlanAnswer::verify(&self.verifier_key, certified, &query, encoded, &NoCache)
    }
}
