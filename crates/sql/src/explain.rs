//! The text of `EXPLAIN`.

use tallyhouse_plan::{Aggregate, AggregateFunction, Expr, JoinSide, QueryPlan};
use tallyhouse_schema::{Role, TableSchema};

use crate::{
    TableName,
    bind::Tables,
    logical::{Node, Operator, Relation, Scalar},
};

/// A step function with more steps is shown by its size.
const MAX_SHOWN_STEPS: usize = 4;

/// Returns whether any part of `relation` is not planned yet.
pub fn has_scans(relation: &Relation) -> bool {
    matches!(relation.node, Node::Scan(_)) || list_children(relation).into_iter().any(has_scans)
}

/// Returns the inputs and the subqueries.
pub fn list_children(relation: &Relation) -> Vec<&Relation> {
    let (mut children, mut scalars) = (
        Vec::from_iter(&relation.inputs),
        relation.node.list_scalars(),
    );
    while let Some(Scalar {
        operator, operands, ..
    }) = scalars.pop()
    {
        if let Operator::Subquery(_, subquery) = operator {
            children.push(subquery);
        }
        scalars.extend(operands);
    }
    children
}

/// The `plans` after the first `required_count` prove totals over withheld data.
pub fn describe_query(
    relation: &Relation,
    plans: &[(TableName, QueryPlan)],
    required_count: usize,
    tables: &Tables,
) -> Vec<String> {
    let mut lines = Vec::new();
    describe_relation(relation, 0, &mut lines);
    for (number, (name, plan)) in (1..).zip(plans) {
        let condition = match number > required_count {
            true => ", only if the grant withholds part of a total",
            false => "",
        };
        lines.push(format!("Proof #{number} on {name}{condition}"));
        describe_grouping(plan, &tables[name].schema, &mut lines);
        if let Some((join, right)) = plan.get_join().zip(plan.to_side_plan(JoinSide::Right)) {
            let (name, kind, count) = (TableName::from_join(join), join.kind, join.key_count);
            lines.push(format!(
                "  joined ({kind:?}) on the first {count} keys to {name}:"
            ));
            describe_grouping(&right, &tables[&name].schema, &mut lines);
        }
        if let Some(count) = plan.count_partition_keys() {
            lines.push(format!("  only the last group for the first {count} keys"));
        }
        if let Some(outer) = plan.to_outer_plan()
            && let Ok(schema) = plan.build_group_schema(Role::Plain)
        {
            lines.push("  over these hidden groups:".into());
            describe_grouping(&outer, &schema, &mut lines);
        }
        lines.extend(
            plan.suppression
                .map(|rule| format!("  minimum group size: {}", rule.min_group_size)),
        );
    }
    lines
}

fn describe_grouping(plan: &QueryPlan, schema: &TableSchema, lines: &mut Vec<String>) {
    let describe = |expression| describe_expression(expression, schema);
    lines.extend(
        (plan.filter != Expr::TRUE).then(|| format!("  filter: {}", describe(&plan.filter))),
    );
    lines.extend(
        plan.group_keys
            .iter()
            .map(|key| format!("  key: {}", describe(key))),
    );
    lines.extend(
        plan.aggregates
            .iter()
            .map(|aggregate| format!("  aggregate: {}", describe_aggregate(aggregate, schema))),
    );
}

fn describe_relation(relation: &Relation, depth: usize, lines: &mut Vec<String>) {
    let children = list_children(relation);
    let line = match &relation.node {
        Node::Project(outputs)
            if outputs.iter().all(|(_, scalar)| scalar.operands.is_empty())
                && children.len() == 1 =>
        {
            return describe_relation(children[0], depth, lines);
        }
        Node::Proved { index, .. } => format!("Proved #{}", index + 1),
        Node::Scan(scan) => format!("Scan {}", scan.name),
        Node::Values { .. } => "Local values".into(),
        Node::Lookup { .. } => "Local look-up".into(),
        Node::Filter(_) => "Local filter".into(),
        Node::Project(_) => "Local expressions".into(),
        Node::Join(kind, _) => format!("Local join ({kind:?})"),
        Node::Aggregate(_) => "Local aggregation".into(),
        Node::Window(_) => "Local window functions".into(),
        Node::Sort(_) => "Local sort".into(),
        Node::DistinctOn(_) => "Local DISTINCT ON".into(),
        Node::Limit { .. } => "Local limit".into(),
        Node::SetOperation { operator, .. } => format!("Local {operator}"),
        Node::Shared(_) => "WITH query".into(),
        Node::Repeat(_) => "Local expansion of groups to rows".into(),
    };
    lines.push(format!("{}{line}", "  ".repeat(depth)));
    children
        .into_iter()
        .for_each(|child| describe_relation(child, depth + 1, lines));
}

fn describe_aggregate(aggregate: &Aggregate, schema: &TableSchema) -> String {
    let argument = describe_expression(&aggregate.argument, schema);
    let mut text = match aggregate.function {
        AggregateFunction::Count => "count(*)".into(),
        AggregateFunction::HasRows => "has_rows(*)".into(),
        AggregateFunction::Sum => format!("sum({argument})"),
        AggregateFunction::Average => format!("avg({argument})"),
        AggregateFunction::Min => format!("min({argument})"),
        AggregateFunction::Max => format!("max({argument})"),
        AggregateFunction::CountDistinct => format!("count(distinct {argument})"),
        AggregateFunction::PercentileDiscrete(fraction) => format!(
            "percentile_disc({argument}, {}/{})",
            fraction.numerator, fraction.denominator
        ),
        AggregateFunction::PercentileContinuous(fraction) => format!(
            "percentile_cont({argument}, {}/{})",
            fraction.numerator, fraction.denominator
        ),
    };
    for (keyword, predicate) in [("if", &aggregate.is_valid), ("filter", &aggregate.filter)] {
        if *predicate != Expr::TRUE {
            text += &format!(" {keyword} {}", describe_expression(predicate, schema));
        }
    }
    text
}

pub fn describe_expression(expression: &Expr, schema: &TableSchema) -> String {
    let operands = Vec::from_iter(
        expression
            .list_operands()
            .into_iter()
            .map(|operand| describe_expression(operand, schema)),
    );
    let get_name = |index: &u16| schema.get_column(*index).map_or("?", |column| &column.name);
    match expression {
        Expr::Constant(constant) => constant.to_string(),
        Expr::RowSample(row_count) => format!("sample({row_count} rows)"),
        Expr::Value(index) => get_name(index).into(),
        Expr::IsValid(index) => format!("valid({})", get_name(index)),
        Expr::Add(..) => format!("({})", operands.join(" + ")),
        Expr::Subtract(..) => format!("({})", operands.join(" - ")),
        Expr::Multiply(..) => format!("({})", operands.join(" * ")),
        Expr::FloorDivide(..) => format!("floor({})", operands.join(" / ")),
        Expr::And(_) => format!("({})", operands.join(" and ")),
        Expr::Remainder(_, divisor) => format!("({} mod {divisor})", operands[0]),
        Expr::RowKey(_) => format!("row_key({})", operands.join(", ")),
        Expr::Not(_) => format!("not {}", operands[0]),
        Expr::Step(_, function) if function.iter_steps().len() > MAX_SHOWN_STEPS => format!(
            "step({}: {} steps)",
            operands[0],
            function.iter_steps().len()
        ),
        Expr::Step(_, function) => {
            let steps = String::from_iter(
                function
                    .iter_steps()
                    .map(|(start, value)| format!(", {value} from {start}")),
            );
            format!("step({}: {}{steps})", operands[0], function.initial_value())
        }
    }
}
