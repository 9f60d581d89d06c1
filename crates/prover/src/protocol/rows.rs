//! The layers of the row sumcheck.

use tallyhouse_field::{Field, Scalar};
use tallyhouse_proof::{
    fractions::{Combination, combine_inputs},
    layers::Layer,
    program::Node,
};

use super::{
    reduction::{Tables, send_round},
    sender::{MessageKind, Sender},
};
use crate::kernels::{RowSumcheck, TreeChannel, evaluate_columns};

impl Tables<'_> {
    /// Proves the sum of `polynomials` at `point`. Returns the last point of each table.
    pub(super) fn prove_rows(
        &self,
        sender: &mut Sender,
        mut polynomials: Vec<Combination>,
        mut point: Vec<Scalar>,
    ) -> Vec<Vec<Scalar>> {
        let tables = &self.layout.program.tables;
        let mut table_points =
            Vec::from_iter(tables.iter().map(|x| point[..x.row_bits as usize].to_vec()));
        for layer in &self.layout.layers {
            point = self.prove_layer(sender, layer, polynomials, &point);
            let mut inputs = Vec::new();
            for (index, (part, table_point)) in
                layer.tables.iter().zip(&mut table_points).enumerate()
            {
                if part.degree > 0 {
                    table_point.copy_from_slice(&point[..tables[index].row_bits as usize]);
                }
                let columns = part.inputs.iter().map(|[input, _]| {
                    match tables[index].nodes()[input.index()] {
                        Node::Column(column) => {
                            &self.columns[index - self.own_tables.start][column]
                        }
                        _ => unreachable!("a layer's inputs are columns"),
                    }
                });
                inputs.extend(
                    match self.own_tables.contains(&index) && !part.inputs.is_empty() {
                        true => {
                            evaluate_columns(self.backend, &Vec::from_iter(columns), table_point)
                        }
                        false => vec![Scalar::ZERO; part.inputs.len()],
                    },
                );
            }
            sender.sum_values(&mut inputs);
            let mut inputs = &mut inputs[..];
            for part in layer.tables.iter().filter(|part| !part.inputs.is_empty()) {
                let values = inputs.split_off_mut(..part.inputs.len());
                sender.send_masked(
                    MessageKind::LayerInputs,
                    values.expect("each input has a value"),
                );
            }
            polynomials = combine_inputs(layer, &mut sender.transcript);
        }
        table_points
    }

    /// Runs the sumchecks of all tables in shared rounds, and returns the point that they end at.
    fn prove_layer(
        &self,
        sender: &mut Sender,
        layer: &Layer,
        combinations: Vec<Combination>,
        point: &[Scalar],
    ) -> Vec<Scalar> {
        let mut sumchecks: Vec<(usize, RowSumcheck)> = (combinations.into_iter().enumerate())
            .filter(|(table, _)| layer.tables[*table].degree > 0 && self.own_tables.contains(table))
            .map(|(table, combination)| {
                let polynomial = self.bind_columns(table, combination);
                let point = &point[..polynomial.table.row_bits as usize];
                (
                    point.len(),
                    RowSumcheck::new(self.backend, &polynomial, point),
                )
            })
            .collect();
        let mut next_point = point.to_vec();
        for &(coordinate, degree) in &layer.rounds {
            // A table without this coordinate adds a constant to the round's polynomial.
            let mut active: Vec<&mut RowSumcheck> = (sumchecks.iter_mut())
                .filter_map(|(row_bits, sumcheck)| (coordinate < *row_bits).then_some(sumcheck))
                .collect();
            let mut sums = vec![Scalar::ZERO; degree];
            for sumcheck in &mut active {
                (sums.iter_mut().zip(sumcheck.compute_round())).for_each(|(sum, x)| *sum += x);
            }
            sender.sum_values(&mut sums);
            let challenge = send_round(sender, &mut sums);
            (active.into_iter()).for_each(|sumcheck| sumcheck.bind(challenge));
            next_point[coordinate] = challenge.value();
        }
        next_point
    }
}
