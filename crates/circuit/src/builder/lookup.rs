//! Look-ups whose results are committed, and sent over a bus to a public table.

use std::sync::Arc;

use tallyhouse_plan::Interval;
use tallyhouse_primitives::{I256, IntVector};

use super::{FormatVersion, SharedLookup, TableRef, Wire};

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
                ..
            }) => {
                let row_bits = builder.state.borrow().circuit.program.tables[index].row_bits;
                TableRef {
                    builder,
                    index,
                    row_bits,
                }
            }
            None => builder.add_table("look-up", length),
        };
        let mut key = vec![self];
        let mut entries = vec![public_table.read_index_bits(0, public_table.row_bits)];
        let results = tables.map(|(values, bounds)| {
            let read = |[index]: [I256; 1]| values.as_slice().get_padded(index.as_usize());
            let result = self.table.derive_witness("entry", bounds, [self], read);
            key.push(result);
            entries.push(public_table.read_public(values, bounds));
            result
        });
        if let Some(SharedLookup { bus, .. }) = shared {
            self.table.extend_key(bus, &key[1..]);
            public_table.extend_key(bus, &entries[1..]);
            return results;
        }
        let bus = builder.add_bus();
        (self.table).add_interaction(bus, &key, &[self.table.add_constant(1)]);
        public_table.receive_lookups(bus, &entries, length, || self.count_occurrences(length));
        if builder.has_version(FormatVersion::V2) {
            let public_table = public_table.index;
            builder
                .state
                .borrow_mut()
                .lookups
                .insert(id, SharedLookup { bus, public_table });
        }
        results
    }
}

impl<'a> TableRef<'a> {
    fn extend_key(self, bus: u32, wires: &[Wire<'a>]) {
        self.edit(|table| {
            for interaction in table.interactions.iter_mut().filter(|x| x.bus == bus) {
                interaction.key.extend(wires.iter().map(|x| x.expression));
            }
        });
    }
}
