//! What grants and views count toward the metadata quota of their table.
//!
//! Two encoded bytes of an expression take a whole node in memory, so from format 3 on the quota
//! counts an estimate of that memory too. The sizes are constants because all nodes must agree.

use tallyhouse_plan::Expr;
use tallyhouse_primitives::codec;

use crate::{Grant, Rejection, View, internal::check_limit};

const EXPRESSION_NODE_BYTES: usize = 64;
const STEP_BYTES: usize = 48;
const COLUMN_SET_BYTES: usize = 64;
const COLUMN_SET_MEMBER_BYTES: usize = 8;
/// Every query and claim under a grant copies it, so one grant has limits besides the quota.
const MAX_GRANT_EXPRESSION_NODES: usize = 2_048;
const MAX_GRANT_BYTES: u64 = 1 << 20;

fn estimate_expression_bytes(expression: &Expr) -> usize {
    let mut byte_count = 0;
    expression.visit_nodes(&mut |node| {
        byte_count += EXPRESSION_NODE_BYTES;
        if let Expr::Step(_, function) = node {
            byte_count += function.iter_steps().len() * STEP_BYTES;
        }
    });
    byte_count
}

fn count_expression_nodes(grant: &Grant) -> usize {
    let mut node_count = 0;
    if let Grant::Aggregate(terms) = grant {
        for expression in &terms.policy.expressions {
            expression.visit_nodes(&mut |_| node_count += 1);
        }
    }
    node_count
}

pub(super) fn estimate_policy_bytes(grant: &Grant) -> u64 {
    let Grant::Aggregate(terms) = grant else {
        return 0;
    };
    let sets = (terms.policy.dimension_sets.iter())
        .map(|set| COLUMN_SET_BYTES + set.len() * COLUMN_SET_MEMBER_BYTES);
    let expressions = (terms.policy.expressions.iter()).map(estimate_expression_bytes);
    sets.chain(expressions).sum::<usize>() as u64
}

pub(super) fn count_grant_bytes(grant: &Grant, format_version: u16) -> u64 {
    let encoded_bytes = codec::encode(grant).len() as u64;
    match format_version {
        ..3 => encoded_bytes,
        _ => encoded_bytes + estimate_policy_bytes(grant),
    }
}

pub(super) fn count_view_bytes(view: &View, format_version: u16) -> u64 {
    let encoded_bytes = codec::encode(view).len() as u64;
    let expressions = view.definition.plan.iter_expressions();
    match format_version {
        _ if view.id.is_default_index() => 0,
        ..3 => encoded_bytes,
        _ => encoded_bytes + expressions.map(estimate_expression_bytes).sum::<usize>() as u64,
    }
}

/// Checks the limits on one grant. `replaced` may be a larger grant of an earlier format, whose
/// other options must remain changeable.
pub(super) fn check_grant_size(grant: &Grant, replaced: Option<&Grant>) -> Result<(), Rejection> {
    check_limit(
        "the number of operators and operands in the grant's expressions",
        count_expression_nodes(grant),
        MAX_GRANT_EXPRESSION_NODES.max(replaced.map_or(0, count_expression_nodes)),
    )?;
    check_limit(
        "the bytes of memory of the grant's expressions and dimension_sets",
        estimate_policy_bytes(grant),
        MAX_GRANT_BYTES.max(replaced.map_or(0, estimate_policy_bytes)),
    )
}
