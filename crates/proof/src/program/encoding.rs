//! The digest that binds a proof to its program.

use serde::{Serialize, Serializer};
use tallyhouse_primitives::{Digest, IntSlice, IntVector, codec::wide_integers};

use super::{Column, Expr, Program, Table};

impl Program {
    /// Hashes everything but labels and the storage widths of public vectors.
    pub fn compute_digest(&self) -> Digest {
        let parts = (&self.inputs, &self.witnesses, &self.tables);
        match self.share_starts.is_empty() {
            true => Digest::hash_value("tallyhouse.program.v1", &parts),
            false => {
                Digest::hash_value("tallyhouse.joint-program.v4", &(parts, &self.share_starts))
            }
        }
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

/// Writes the bytes of [`wide_integers`], whose upper half is then 0, without 128-bit arithmetic.
fn serialize_narrow<S: Serializer>(
    values: &[impl Copy + Into<i64>],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(values.iter().map(|value| (0u8, (*value).into())))
}

impl Serialize for Integers<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0.as_slice() {
            IntSlice::U8(values) => serialize_narrow(values, serializer),
            IntSlice::U16(values) => serialize_narrow(values, serializer),
            IntSlice::I32(values) => serialize_narrow(values, serializer),
            IntSlice::I64(values) => serialize_narrow(values, serializer),
            IntSlice::Wide(values) => wide_integers::serialize(values, serializer),
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_primitives::codec::encode;

    use super::*;

    #[test]
    fn the_encoding_of_a_vector_does_not_depend_on_its_width() {
        let values = [i64::MIN, -65, -1, 0, 64, 1 << 40, i64::MAX];
        let [narrow, wide] = [
            IntVector::I64(values.into()),
            IntVector::Wide(values.map(Into::into).into()),
        ];
        assert_eq!(encode(&Integers(&narrow)), encode(&Integers(&wide)));
    }
}
