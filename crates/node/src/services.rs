//! The services of a node that has caught up with the chain.

use std::sync::Arc;

use tallyhouse_ingest::Standby;
use tallyhouse_query_service::{JointProving, NoiseSecrets};
use tallyhouse_rpc::{
    RpcError, ServiceContext,
    messages::{chain::register_chain_handlers, state::register_state_handlers},
};

use crate::backup::staging::Stager;

/// Refuses users until the chain has a format that this release serves. The first block of a format
/// is a release point, so no later request needs an earlier block.
async fn wait_for_served_format(context: &ServiceContext) -> anyhow::Result<()> {
    let mut blocks = context.chain.subscribe();
    loop {
        let version = blocks.borrow_and_update().header().version;
        let refusal = RpcError::check_served_format(version).err();
        context.router.set_missing_handler_error(refusal.clone());
        let Some(refusal) = refusal else {
            return Ok(());
        };
        tracing::warn!("{refusal}");
        blocks.wait_for(|x| x.header().version > version).await?;
    }
}

pub(crate) async fn start_services(
    context: ServiceContext,
    joint_proving: JointProving,
) -> anyhow::Result<()> {
    let start_serving = async {
        wait_for_served_format(&context).await?;
        register_chain_handlers(&context.router, &context.chain);
        register_state_handlers(&context.router, &context.chain);
        Ok(NoiseSecrets::start(&context))
    };
    let (secrets, standby) = tokio::try_join!(start_serving, Standby::start(context.clone()))?;
    let store = standby.get_store();
    let materializer = tallyhouse_materializer::start_service(context.clone(), store.clone())?;
    let (counted_secrets, views) = (secrets.clone(), materializer.clone());
    standby.start_service(
        Box::new(move || counted_secrets.count_incomplete_secrets()),
        Arc::new(move |rewrite| Box::pin(views.clone().derive_replacement_views(rewrite))),
    );
    let stager = Stager {
        context: context.clone(),
        store: store.clone(),
        secrets: secrets.clone(),
    };
    tokio::spawn(stager.stage_checkpoints());
    tallyhouse_query_service::start_service(context, store, materializer, secrets, joint_proving)?;
    Ok(())
}
