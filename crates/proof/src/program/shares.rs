//! The union of independent programs, which several provers prove together.

use std::ops::Range;

use super::{Interaction, Program, VectorId};

impl Program {
    /// Adds `other` to the last share, with vectors and buses of its own. The result holds exactly if
    /// both programs do.
    pub fn append_program(&mut self, mut other: Self) {
        let interactions = self.tables.iter().flat_map(|table| &table.interactions);
        let buses = (interactions.map(|x| x.bus)).filter(|bus| *bus != Interaction::NONZERO_BUS);
        let bus_offset = buses.max().map_or(0, |bus| bus + 1);
        for table in &mut other.tables {
            table.renumber_vectors(|vector| match vector {
                VectorId::Input(index) => VectorId::Input(self.inputs.len() + index),
                VectorId::Witness(index) => VectorId::Witness(self.witnesses.len() + index),
            });
            let interactions = table.interactions.iter_mut();
            (interactions.filter(|x| x.bus != Interaction::NONZERO_BUS))
                .for_each(|x| x.bus += bus_offset);
        }
        self.inputs.append(&mut other.inputs);
        self.witnesses.append(&mut other.witnesses);
        self.tables.append(&mut other.tables);
    }

    /// Makes the tables that are added from now on a new share.
    pub fn start_share(&mut self) {
        self.share_starts.push(self.tables.len());
    }

    pub fn count_shares(&self) -> usize {
        self.share_starts.len() + 1
    }

    /// Returns the index of the share that has the table at `table_index`.
    pub fn find_share(&self, table_index: usize) -> usize {
        (self.share_starts).partition_point(|start| *start <= table_index)
    }

    pub fn get_share_tables(&self, share_index: usize) -> Range<usize> {
        let get_end = |index| (self.share_starts.get(index).copied()).unwrap_or(self.tables.len());
        share_index.checked_sub(1).map_or(0, get_end)..get_end(share_index)
    }
}
