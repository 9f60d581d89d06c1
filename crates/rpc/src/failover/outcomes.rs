//! The record of one hedged call.

use std::collections::BTreeSet;

use tallyhouse_primitives::NodeId;
use tokio::time::Instant;

use super::{AttemptError, ErrorClass};

/// A node, the start of its attempt, and the class of its error.
pub type Attempt = (Option<NodeId>, Instant, Option<ErrorClass>);

/// The attempts of one call.
pub struct Outcomes<E> {
    pub attempts: Vec<Attempt>,
    /// The first error of each class from each cluster.
    pub errors: Vec<E>,
    pub silent_indexes: Vec<usize>,
    /// The hedges for which the budget was charged.
    pub charged_indexes: Vec<usize>,
}

impl<E> Default for Outcomes<E> {
    fn default() -> Self {
        Self {
            attempts: Vec::new(),
            errors: Vec::new(),
            silent_indexes: Vec::new(),
            charged_indexes: Vec::new(),
        }
    }
}

impl<E: AttemptError> Outcomes<E> {
    pub fn record_error(&mut self, index: usize, error: E) {
        let get_key = |(node, _, class): &Attempt| (node.map(|node| node.cluster), *class);
        self.attempts[index].2 = Some(error.get_class());
        let key = get_key(&self.attempts[index]);
        if self.attempts.iter().filter(|x| get_key(x) == key).count() == 1 {
            self.errors.push(error);
        }
    }

    /// Counts the clusters with a pending attempt on a node that has not been silent.
    pub fn count_working_clusters(&self) -> usize {
        let attempts = self.attempts.iter().enumerate();
        let working =
            attempts.filter(|(index, x)| x.2.is_none() && !self.silent_indexes.contains(index));
        BTreeSet::from_iter(working.filter_map(|(_, x)| Some(x.0?.cluster))).len()
    }

    pub fn count_errors(&self, class: ErrorClass) -> usize {
        self.errors
            .iter()
            .filter(|x| x.get_class() == class)
            .count()
    }

    pub fn select_errors(mut self, class: ErrorClass) -> Vec<E> {
        self.errors.retain(|error| error.get_class() == class);
        self.errors
    }
}
