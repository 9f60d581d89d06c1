//! The prover's evaluation of the tape.

use tallyhouse_field::{Field, Scalar};
use tallyhouse_proof::tape::{Form, Node, Product, Tape, Term, Value};

/// Returns the two factors of every product. `evaluate_forms` receives only the forms that a factor
/// depends on.
pub fn evaluate_factors(
    tape: &Tape,
    evaluate_forms: impl FnOnce(&[&Form]) -> Vec<Scalar>,
) -> Vec<[Scalar; 2]> {
    let mut is_used = vec![false; tape.nodes().len()];
    let factors = || tape.products().iter().map(|p| [p.left, p.right]);
    for term in factors().flatten().filter_map(|factor| factor.term) {
        is_used[term.node] = true;
    }
    for (index, node) in tape.nodes().iter().enumerate().rev() {
        if let (true, Node::Sum(x, y)) = (is_used[index], node) {
            is_used[x.node] = true;
            is_used[y.node] = true;
        }
    }
    let forms = tape
        .nodes()
        .iter()
        .zip(&is_used)
        .filter_map(|pair| match pair {
            (Node::Form(form), true) => Some(form),
            _ => None,
        });
    let mut form_values = evaluate_forms(&Vec::from_iter(forms)).into_iter();
    let mut values: Vec<Scalar> = Vec::with_capacity(tape.nodes().len());
    let evaluate_term = |values: &[Scalar], term: Term| values[term.node] * term.coefficient;
    let evaluate_value = |values: &[Scalar], value: Value| {
        value.constant + (value.term).map_or(Scalar::ZERO, |term| evaluate_term(values, term))
    };
    for (node, is_used) in tape.nodes().iter().zip(is_used) {
        values.push(match node {
            _ if !is_used => Scalar::ZERO,
            Node::Form(_) => form_values.next().expect("each form has a value"),
            Node::Sum(x, y) => evaluate_term(&values, *x) + evaluate_term(&values, *y),
            Node::Product(index) => {
                let Product { left, right, .. } = tape.products()[*index];
                evaluate_value(&values, left) * evaluate_value(&values, right)
            }
        });
    }
    (factors().map(|pair| pair.map(|factor| evaluate_value(&values, factor)))).collect()
}
