//! The proof of a [`Draw`]: the lowest bytes of the canonical integer of `1 / (key + seed)`.

use tallyhouse_field::MODULUS;
use tallyhouse_plan::{
    Interval,
    noise::{Draw, NoiseGenerator, NoiseKey, list_seed_coefficients},
};
use tallyhouse_primitives::{Digest, I256, Level};
use tallyhouse_proof::{Column, UnitShape};

use crate::{
    builder::{Builder, Wire},
    interval::count_bits,
    solver::Solver,
};

/// An inverse is canonical if its bits from this index on are less than those of the modulus. An
/// honest one fails that test with a probability of 2^-62.
const TOP_SHIFT: u32 = 192;
const FIELD_BOUNDS: Interval = Interval {
    min: I256::MIN,
    max: I256::MAX,
};

/// The committed secret, on the first row of its own table.
pub(super) struct KeyInput<'a> {
    secret: Wire<'a>,
    key: NoiseKey,
}

/// The key on some rows of a table.
#[derive(Clone, Copy)]
pub(super) struct KeyColumn<'a> {
    secret: Wire<'a>,
    offset: I256,
}

impl<'a> KeyInput<'a> {
    /// `part` is the index of the key's commitment among the parts of the program.
    pub fn new(builder: &'a Builder<'a>, key: NoiseKey, part: usize) -> Self {
        let (level, row_count) = (Level::Page, 1);
        let input = builder.add_input([(UnitShape { level, row_count }, part)]);
        let table = builder.add_table("noise key", 1);
        Self {
            secret: table.read_column(Column::Committed(input), FIELD_BOUNDS),
            key,
        }
    }

    pub fn create_generator(&self, solver: &dyn Solver) -> NoiseGenerator {
        let secret = solver.evaluate_wire(self.secret).as_slice().get_padded(0);
        NoiseGenerator::new(&self.key, secret)
    }

    /// Copies the key to the rows on which the proved bit `mask` is 1.
    pub fn copy_to_rows(&self, mask: Wire<'a>) -> KeyColumn<'a> {
        let (source, target) = (self.secret.table, mask.table);
        let secret = target.add_witness("noise key", FIELD_BOUNDS, |solver| {
            let bits = solver.evaluate_wire(mask);
            let rows = Vec::from_iter(bits.as_slice().iter().map(|x| (x != 0).then_some(0)));
            solver.gather_rows(self.secret, &rows)
        });
        let bus = source.builder.add_bus();
        target.add_interaction(bus, &[secret], &[mask]);
        source.receive_lookups(bus, &[self.secret], 1, |solver| {
            Vec::from_iter(solver.count_occurrences(mask, 2).pop())
        });
        KeyColumn {
            secret,
            offset: self.key.get_offset(),
        }
    }
}

impl<'a> KeyColumn<'a> {
    /// Returns the draw on the rows on which the bit `mask` is 1, which must have the key. On the
    /// others, its bytes are the prover's choice, and honestly 0.
    pub fn draw_bytes(self, mask: Wire<'a>, label: Digest, totals: &[Wire<'a>]) -> Draw<Wire<'a>> {
        let (table, (constant, coefficients)) = (mask.table, list_seed_coefficients(label));
        let mut terms = vec![
            (self.secret, I256::ONE),
            (table.add_constant(1), self.offset + constant),
        ];
        terms.extend(totals.iter().copied().zip(coefficients.iter().copied()));
        let solver = table.builder.get_solver();
        let values = solver.map(|solver| solver.invert_in_field(&terms, mask));
        let read_bits = |start, end| table.add_bit_field(start..end, values.as_ref());
        let bytes = [0, 8, 16, 24].map(|shift| read_bits(shift, shift + 8));
        let middle = read_bits(32, TOP_SHIFT);
        let top = read_bits(TOP_SHIFT, count_bits(MODULUS));
        let max_top = (MODULUS >> TOP_SHIFT) - 1;
        (mask * max_top - top).assert_small(max_top);

        let upper = top * (I256::ONE << TOP_SHIFT) + middle * (1u64 << 32);
        let inverse = (bytes.iter().zip([0, 8, 16, 24]))
            .fold(upper, |sum, (byte, shift)| sum + *byte * (1u32 << shift));
        let input = (terms.iter()).fold(table.add_constant(0), |sum, (wire, factor)| {
            sum + *wire * *factor
        });
        (inverse * input - mask).assert_zero("noise draw");
        let [first, second, third, jitter] = bytes;
        Draw {
            byte_sum: first + second + third,
            jitter,
        }
    }
}
