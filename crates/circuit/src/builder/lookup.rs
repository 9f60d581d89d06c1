//! Look-ups whose results are committed, and sent over a bus to a public table.

use std::sync::Arc;

use tallyhouse_plan::Interval;
use tallyhouse_primitives::IntVector;
use tallyhouse_proof::Column;

use super::{Builder, FormatVersion, SharedLookup, TableRef, Wire};
use crate::solver::RowFunction;

impl<'a> Wire<'a> {
    /// As [`Self::look_up`], for tables with their bounds. From format 2 on, all look-ups with one
    /// index and length extend the key of one bus.
    pub fn commit_lookup<const N: usize>(
        self,
        tables: [(Arc<IntVector>, Interval); N],
    ) -> [Self; N] {
        let (builder, length) = (self.table.builder, tables.first().map_or(0, |x| x.0.len()));
        let id = (self.table.index, self.expression, length);
        let shared = builder.state.borrow().lookups.get(&id).copied();
        let public_table = match shared {
            Some(SharedLookup {
                public_table: index,
                row_bits,
                ..
            }) => TableRef {
                builder,
                index,
                row_bits,
            },
            None => builder.add_table("look-up", length),
        };
        let mut key = vec![self];
        let mut entries = vec![public_table.read_index_bits(0, public_table.row_bits)];
        let results = tables.map(|(values, bounds)| {
            let entry = RowFunction::Entry(self, values.as_slice());
            let result = self.table.derive_witness("entry", bounds, entry);
            key.push(result);
            entries.push(public_table.read_public(values, bounds));
            result
        });
        if let Some(SharedLookup { bus, .. }) = shared {
            self.table.extend_key(bus, key.iter().skip(1));
            public_table.extend_key(bus, entries.iter().skip(1));
            return results;
        }
        let bus = builder.add_bus();
        (self.table).add_interaction(bus, &key, &[self.table.add_constant(1)]);
        public_table.receive_lookups(bus, &entries, length, |solver| {
            solver.count_occurrences(self, length)
        });
        if builder.has_version(FormatVersion::V2) {
            let shared = SharedLookup {
                bus,
                public_table: public_table.index,
                row_bits: public_table.row_bits,
            };
            builder.state.borrow_mut().lookups.insert(id, shared);
        }
        results
    }
}

impl Builder<'_> {
    pub fn has_virtual_lookups(&self) -> bool {
        let circuit = self.borrow_circuit();
        let mut columns = circuit.program.tables.iter().flat_map(|x| x.columns());
        columns.any(|column| matches!(column, Column::Lookup { .. }))
    }
}

impl TableRef<'_> {
    fn extend_key<'w>(self, bus: u32, wires: impl Iterator<Item = &'w Wire<'w>> + Clone) {
        self.edit(|table| {
            for interaction in table.interactions.iter_mut().filter(|x| x.bus == bus) {
                interaction.key.extend(wires.clone().map(|x| x.expression));
            }
        });
    }
}
