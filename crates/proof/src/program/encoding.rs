//! The digest that binds a proof to its program.

use serde::{Serialize, Serializer};
use tallyhouse_primitives::{Digest, I256, IntVector, codec::wide_integer, match_int_slice};

use super::{Column, Expr, Program, Table};

impl Program {
    /// Hashes everything but labels and the storage widths of public vectors.
    pub fn compute_digest(&self) -> Digest {
        let parts = (&self.inputs, &self.witnesses, &self.tables);
        Digest::hash_value("tallyhouse.program.v1", &parts)
    }
}

impl Serialize for Table {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let constraints: Vec<Expr> = self.constraints.iter().map(|c| c.expression).collect();
        let graph = (self.columns(), self.nodes());
        (self.row_bits, graph, constraints, &self.interactions).serialize(serializer)
    }
}

impl Serialize for Column {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Committed(vector) => (0u8, vector).serialize(serializer),
            Self::Next(vector) => (1u8, vector).serialize(serializer),
            Self::Indicator(ranges) => (2u8, ranges).serialize(serializer),
            Self::IndexBits { shift, width } => (3u8, shift, width).serialize(serializer),
            Self::Explicit(values) => (4u8, Integers(values)).serialize(serializer),
            Self::Lookup { index, values } => (5u8, index, Integers(values)).serialize(serializer),
            Self::Derived(definition) => (6u8, definition).serialize(serializer),
        }
    }
}

struct Integers<'a>(&'a IntVector);

#[derive(Serialize)]
struct Integer(#[serde(with = "wide_integer")] I256);

impl Serialize for Integers<'_> {
    #[allow(
        clippy::useless_conversion,
        reason = "the macro expands one body for every width"
    )]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match_int_slice!(self.0.as_slice(), values => {
            serializer.collect_seq(values.iter().map(|value| Integer(I256::from(*value))))
        })
    }
}
