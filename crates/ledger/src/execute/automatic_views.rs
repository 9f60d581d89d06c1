//! The views that a table's coordinators choose, or its owner from a log of queries.

use tallyhouse_plan::{QueryPlan, ViewDefinition};
use tallyhouse_primitives::{Identity, codec};

use super::Executor;
use tallyhouse_ledger_types::{
    Certificate, MAX_AUTOMATIC_PLAN_BYTES, MAX_AUTOMATIC_VIEWS, MAX_FORMAT_4_AUTOMATIC_VIEWS,
    Rejection, StateReader, TableId, ViewId, ViewSelection, internal::check_limit,
};

impl Executor {
    pub(super) fn apply_view_selection(
        &mut self,
        certificate: &Certificate<ViewSelection>,
    ) -> Result<(), Rejection> {
        let (selection, table) = (&certificate.message, certificate.message.table);
        self.check_expiry_height(selection.expires_at_height)?;
        let nodes = self.state.list_view_selectors(table);
        if let Some((node, _)) = (certificate.signatures.iter()).find(|x| !nodes.contains(&x.0)) {
            return Err(Rejection::InvalidInput(format!(
                "node {node} may not choose views of table {table}"
            )));
        }
        let views = self.state.list_automatic_views(table);
        let is_removed = |view: ViewId| selection.removed_views.contains(&view);
        if !views
            .iter()
            .map(|view| &view.id)
            .eq(&selection.expected_views)
            || !views.iter().any(|view| is_removed(view.id)) && selection.added_plans.is_empty()
        {
            return Err(Rejection::NoEffect);
        }
        self.change_automatic_views(table, is_removed, &selection.added_plans)
    }

    pub(super) fn set_automatic_views(
        &mut self,
        signer: Identity,
        table: TableId,
        kept_views: &[ViewId],
        added_plans: &[QueryPlan],
    ) -> Result<(), Rejection> {
        self.check_owner(signer, table)?;
        check_limit(
            "the count of kept views",
            kept_views.len(),
            MAX_AUTOMATIC_VIEWS,
        )?;
        if self.state.list_view_selectors(table).is_empty() {
            return Err(Rejection::InvalidInput(
                "automatic views need automatic_views_percent and replicated_segments above 0"
                    .into(),
            ));
        }
        self.change_automatic_views(table, |view| !kept_views.contains(&view), added_plans)
    }

    fn change_automatic_views(
        &mut self,
        table: TableId,
        is_removed: impl Fn(ViewId) -> bool,
        added_plans: &[QueryPlan],
    ) -> Result<(), Rejection> {
        let views = self.state.list_automatic_views(table);
        check_limit(
            "the table's count of automatic views",
            views.iter().filter(|view| !is_removed(view.id)).count() + added_plans.len(),
            match self.get_rules().has_default_automatic_views {
                true => MAX_AUTOMATIC_VIEWS,
                false => MAX_FORMAT_4_AUTOMATIC_VIEWS,
            },
        )?;
        self.drop_automatic_views(table, is_removed)?;
        (added_plans.iter()).try_for_each(|plan| self.add_automatic_view(table, plan))
    }

    fn add_automatic_view(&mut self, table: TableId, plan: &QueryPlan) -> Result<(), Rejection> {
        let byte_count = codec::encode(plan).len();
        check_limit(
            "the bytes of an automatic view's plan",
            byte_count,
            MAX_AUTOMATIC_PLAN_BYTES,
        )?;
        let definition = self.load_definition(table)?;
        let usage = self.state.get_table_usage(table).unwrap_or_default();
        let mut name = format!("auto_{table}_{}", usage.created_view_count);
        if self
            .check_new_name(definition.name.namespace, &name)
            .is_err()
        {
            name += &format!("_{}", self.timestamp_ms);
        }
        self.insert_view(
            definition.get_owner(),
            table,
            &name,
            &ViewDefinition::for_automatic_view(plan.clone()),
        )
    }

    pub(super) fn drop_automatic_views(
        &mut self,
        table: TableId,
        is_removed: impl Fn(ViewId) -> bool,
    ) -> Result<(), Rejection> {
        let owner = self.load_definition(table)?.get_owner();
        let views = self.state.list_automatic_views(table);
        (views.iter().filter(|view| is_removed(view.id)))
            .try_for_each(|view| self.drop_view(owner, table, &view.name))
    }
}
