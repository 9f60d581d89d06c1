//! Reduces a program to assertions on the tape, and those to one linear relation.

use std::rc::Rc;

use tallyhouse_field::{Field, Scalar};
use tallyhouse_primitives::{CheckedSlice, Level, require_item};

use super::{
    Receiver, VerifyError,
    lookups::check_pushforwards,
    rows::RowEvaluator,
    sumcheck::{check_fraction_tree, check_round},
};
use crate::{
    fractions::{BusChallenges, Combination, combine_inputs},
    layout::Layout,
    multilinear::iterate_powers,
    program::{Expr, VectorId},
    relation::{Claim, ClaimKind, Group, PageWeight, Relation, Weight},
    tape::{Form, Value},
};

/// Reads the messages up to the second fraction tree, and records their checks on the tape.
pub fn check_tables(receiver: &mut Receiver, layout: &Layout) -> Result<(), VerifyError> {
    for _ in 0..layout.count_witness_units() {
        receiver.receive_commitment()?;
    }
    receiver.receive_pad(layout.count_masked_messages())?;
    let challenges = BusChallenges::draw(&mut receiver.transcript);
    let leaves = check_fraction_tree(receiver, layout.bus_tree.depth)?;

    let leaf_point = layout.extend_point(&mut receiver.transcript, leaves.point);
    let mu = receiver.transcript.draw_scalar();
    let denominator = leaves.denominator - Scalar::ONE;
    let claim = receiver.tape.add(leaves.numerator, denominator * mu);
    let polynomials = challenges.build_row_polynomials(layout, &leaf_point, mu)?;
    let (layer_claims, table_points) =
        check_layers(receiver, layout, claim, polynomials, leaf_point)?;

    let pushforwards = receiver.receive_auxiliary(layout.count_pushforward_entries())?;
    for LayerClaim { claim, summands } in layer_claims {
        let mut expected = Value::default();
        for (table, summand) in summands.into_iter().enumerate() {
            let evaluator = RowEvaluator {
                layout,
                table,
                point: summand.point,
                pushforward_start: pushforwards.start,
                inputs: &summand.inputs,
            };
            let value = evaluator.evaluate_combination(&mut receiver.tape, &summand.polynomial)?;
            expected = receiver.tape.add(expected, value);
        }
        receiver.tape.assert_equal(claim, expected);
    }
    check_pushforwards(receiver, layout, &table_points, pushforwards)
}

/// What remains to be checked of one layer: that `claim` is the sum of one summand per table.
struct LayerClaim {
    claim: Value,
    summands: Vec<Summand>,
}

/// `polynomial` on the columns' evaluations at `point`, of which the prover sent `inputs`.
struct Summand {
    polynomial: Combination,
    point: Point,
    inputs: Vec<(Expr, Value)>,
}

pub(super) type Point = Rc<[Scalar]>;

/// Reads the layers of the row sumcheck, of which the first shows that `polynomials` sum to
/// `claim` at `point`. Returns their last claims, and the last point of each table.
fn check_layers(
    receiver: &mut Receiver,
    layout: &Layout,
    mut claim: Value,
    mut polynomials: Vec<Combination>,
    mut point: Vec<Scalar>,
) -> Result<(Vec<LayerClaim>, Vec<Point>), VerifyError> {
    let tables = layout.program.tables.iter();
    let table_points = tables.map(|x| point.try_get(..x.row_bits as usize).map(Point::from));
    let mut table_points = table_points.collect::<Result<Vec<_>, _>>()?;
    let mut layer_claims = Vec::new();
    for layer in &layout.layers {
        for &(coordinate, degree) in &layer.rounds {
            let coordinate = point.try_get_mut(coordinate)?;
            *coordinate = check_round(receiver, &mut claim, *coordinate, degree)?;
        }
        let mut summands = Vec::new();
        for ((part, polynomial), table_point) in
            layer.tables.iter().zip(polynomials).zip(&mut table_points)
        {
            if part.degree > 0 {
                *table_point = point.try_get(..table_point.len())?.into();
            }
            let inputs =
                (part.inputs.iter()).map(|[column, _]| Ok((*column, receiver.receive_masked()?)));
            summands.push(Summand {
                polynomial,
                point: table_point.clone(),
                inputs: inputs.collect::<Result<_, VerifyError>>()?,
            });
        }
        polynomials = combine_inputs(layer, &mut receiver.transcript);
        let terms = polynomials.iter().flat_map(|polynomial| &polynomial.terms);
        let inputs = summands.iter().flat_map(|summand| &summand.inputs);
        let next_claim = (terms.zip(inputs))
            .fold(Value::default(), |sum, ((power, _), (_, value))| {
                receiver.tape.add(sum, *value * *power)
            });
        layer_claims.push(LayerClaim { claim, summands });
        claim = next_claim;
    }
    Ok((layer_claims, table_points))
}

/// Turns the tape's products into linear assertions, and returns the relation of all assertions.
pub fn build_relation(receiver: &mut Receiver, layout: &Layout) -> Result<Relation, VerifyError> {
    check_products(receiver)?;
    check_padding(receiver, layout);
    let base = receiver.transcript.draw_scalar();
    let mut relation = Relation::default();
    let pages = &receiver.auxiliary_pages;
    // For each auxiliary page, the weights of single entries, and those of pushforwards.
    let mut page_weights = vec![(Vec::new(), Vec::new()); pages.len()];
    let add_form = |coefficient, form: &Form| match form {
        Form::Slot(slot) => {
            let index = pages.partition_point(|page| page.end <= *slot);
            let (page, (values, _)) = (pages.try_get(index)?, page_weights.try_get_mut(index)?);
            values.resize(page.len(), Scalar::ZERO);
            (values.try_get_mut(slot - page.start)).map(|sum| *sum += coefficient)
        }
        Form::Auxiliary { start, weights } => {
            require_item(
                pages
                    .last()
                    .filter(|x| start + weights.count_entries() <= x.end),
            )?;
            for (page, (_, runs)) in pages.iter().zip(&mut page_weights) {
                runs.extend(weights.select_run(coefficient, *start, page));
            }
            Ok(())
        }
        Form::Vector(claim) => relation.add_claim(layout, coefficient, claim),
    };
    relation.constant = receiver.tape.expand_assertions(base, add_form)?;
    for (index, (values, runs)) in page_weights.into_iter().enumerate() {
        let weights = [
            (!values.is_empty()).then_some(PageWeight::Explicit(values)),
            (!runs.is_empty()).then_some(PageWeight::Runs(runs)),
        ];
        relation
            .groups
            .extend(weights.into_iter().flatten().map(|page| Group {
                weight: Weight {
                    page,
                    point: Vec::new(),
                },
                units: vec![(Scalar::ONE, layout.units.len() + index)],
            }));
    }
    Ok(relation)
}

/// Checks `left_i * right_i = result_i` for every product.
///
/// With committed masks `x_i` and `cross = sum rho^i x_i right_i`, the prover reveals
/// `z_i = e left_i + x_i`, and `sum rho^i (z_i right_i - e result_i) = cross` is linear.
fn check_products(receiver: &mut Receiver) -> Result<(), VerifyError> {
    let products = receiver.tape.products().to_vec();
    let slots = receiver.receive_auxiliary(2 * products.len())?;
    receiver.tape.assign_product_slots(slots.start);
    let rho = receiver.transcript.draw_scalar();
    let cross = receiver.receive_masked()?;
    let e = receiver.transcript.draw_scalar();
    let mut sum = Value::default();
    let mask_slots = slots.skip(products.len());
    for ((product, slot), power) in products.iter().zip(mask_slots).zip(iterate_powers(rho)) {
        let revealed = receiver.receive_scalar()?;
        let tape = &mut receiver.tape;
        let mask = tape.read_form(Form::Slot(slot));
        tape.assert_equal(product.left * e, -mask + revealed);
        let term = tape.add(product.right * revealed, product.result * -e);
        sum = tape.add(sum, term * power);
    }
    receiver.tape.assert_equal(sum, cross);
    Ok(())
}

/// Checks that the last page of each witness is zero past the witness's length.
fn check_padding(receiver: &mut Receiver, layout: &Layout) {
    let point: Rc<[Scalar]> = receiver.transcript.draw_point(layout.page_bits()).into();
    for (index, witness) in layout.program.witnesses.iter().enumerate() {
        if witness.row_count % layout.geometry.row_capacity(Level::Page) != 0 {
            let padding = receiver.tape.read_form(Form::Vector(Claim {
                vector: VectorId::Witness(index),
                kind: ClaimKind::Padding,
                point: point.clone(),
            }));
            receiver.tape.assert_equal(padding, Value::default());
        }
    }
}
