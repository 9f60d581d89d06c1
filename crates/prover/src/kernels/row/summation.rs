//! Sums a circuit's output along the lines through pairs of rows.

use tallyhouse_field::packed::Packed;

use crate::kernels::circuit::{BATCH_LENGTH, Circuit, CircuitEvaluator};

/// One thread's weighted sums of a circuit at the points `0..=degree`.
pub struct LineSums<'b, P> {
    evaluator: CircuitEvaluator<'b, P>,
    /// For each input and pair, the difference of the two rows.
    slopes: Vec<[P; BATCH_LENGTH]>,
    /// Whether to leave the sum at 1 zero, because it follows from the claim.
    skips_one: bool,
    pub sums: Vec<P>,
}

impl<'b, P: Packed> LineSums<'b, P> {
    pub fn new(circuit: &'b Circuit, degree: usize, skips_one: bool) -> Self {
        Self {
            evaluator: circuit.create_evaluator(),
            slopes: vec![[P::zero(); BATCH_LENGTH]; circuit.inputs.len()],
            skips_one,
            sums: vec![P::zero(); degree + 1],
        }
    }

    /// Adds one pair of rows of `values` per weight. A row has one value per input.
    pub fn add_pairs(&mut self, values: &[P], weights: &[P]) {
        let batches = values.chunks(2 * BATCH_LENGTH * self.slopes.len());
        for (values, weights) in batches.zip(weights.chunks(BATCH_LENGTH)) {
            for point in 0..self.sums.len() {
                if point == 1 && self.skips_one {
                    continue;
                }
                self.set_inputs(values, point);
                let outputs = self.evaluator.evaluate(weights.len());
                let total = &mut self.sums[point];
                P::vectorize(
                    #[inline(always)]
                    || {
                        let mut sum = P::new_product_sum();
                        for (output, weight) in outputs.iter().zip(weights) {
                            P::add_product(&mut sum, output, weight);
                        }
                        *total = total.add(&P::reduce_product_sum(&sum));
                    },
                );
            }
        }
    }

    /// Sets the inputs to their values at `point`. From 3 on, they must hold those at `point - 1`.
    fn set_inputs(&mut self, values: &[P], point: usize) {
        let width = self.slopes.len();
        P::vectorize(
            #[inline(always)]
            || {
                let inputs = self.evaluator.wires.iter_mut().zip(&mut self.slopes);
                for (column, (inputs, slopes)) in inputs.enumerate() {
                    let pairs = values.chunks_exact(2 * width).zip(inputs).zip(slopes);
                    for ((pair, input), slope) in pairs {
                        if point < 2 {
                            *input = pair[point * width + column];
                        } else if point == 2 {
                            *slope = pair[width + column].sub(&pair[column]);
                            *input = pair[width + column].add(slope);
                        } else {
                            *input = input.add(slope);
                        }
                    }
                }
            },
        );
    }
}
