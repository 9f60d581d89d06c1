//! Rewrites chains of additions as balanced trees, since a plan allows fewer levels than SQL.

use tallyhouse_plan::{Expr, QueryPlan};

pub fn balance_plan(plan: &mut QueryPlan) {
    let aggregates = (plan.aggregates.iter_mut()).flat_map(|x| [&mut x.argument, &mut x.filter]);
    for expression in aggregates
        .chain(&mut plan.group_keys)
        .chain([&mut plan.filter])
    {
        *expression = balance_sums(expression);
    }
}

fn balance_sums(expression: &Expr) -> Expr {
    // The added terms, and the subtracted ones.
    let mut terms = [Vec::new(), Vec::new()];
    let mut pending = vec![(expression, false)];
    while let Some((term, is_negated)) = pending.pop() {
        match term {
            Expr::Add(left, right) | Expr::Subtract(left, right) => {
                pending.push((right, is_negated != matches!(term, Expr::Subtract(..))));
                pending.push((left, is_negated));
            }
            _ => terms[usize::from(is_negated)].push(term.map_operands(balance_sums)),
        }
    }
    let [added, subtracted] = terms.map(build_balanced_sum);
    added - subtracted
}

fn build_balanced_sum(mut terms: Vec<Expr>) -> Expr {
    if terms.len() <= 1 {
        return terms.pop().unwrap_or(Expr::Constant(0));
    }
    let second_half = terms.split_off(terms.len() / 2);
    build_balanced_sum(terms) + build_balanced_sum(second_half)
}
