//! A misbehaving validator that runs two engines with one key. The twin proposes other blocks than
//! the original. With `shared-key` each talks to half of the peers, and with `equivocate` to all.

use std::{
    num::NonZeroUsize,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{LimitedSender, Message, Recipients, authenticated::lookup::Oracle};
use commonware_runtime::{Supervisor, tokio::Context};
use tallyhouse_rpc::Misbehavior;
use tokio::sync::mpsc;

use super::{
    Validator,
    application::Application,
    channels::{EngineChannels, EpochSender, SharedReceiver},
    engine::run_simplex,
};

const QUEUE_CAPACITY: NonZeroUsize = NonZeroUsize::new(4_096).unwrap();
const MODE_POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone)]
struct FilteredSender {
    inner: EpochSender,
    application: Application,
}

impl LimitedSender for FilteredSender {
    type PublicKey = PublicKey;
    type Checked<'a> = <EpochSender as LimitedSender>::Checked<'a>;

    fn check(
        &mut self,
        recipients: Recipients<PublicKey>,
    ) -> Result<Self::Checked<'_>, SystemTime> {
        let Application {
            validator,
            committee,
            is_twin,
            ..
        } = &self.application;
        let recipients = match (validator.node.config.misbehavior.get_mode(), recipients) {
            (Some(Misbehavior::SharedKey), Recipients::All) => {
                let members = committee.members.iter().skip(usize::from(*is_twin));
                Recipients::Some(members.step_by(2).map(|(key, _)| key.clone()).collect())
            }
            (Some(Misbehavior::SharedKey | Misbehavior::Equivocate), recipients) => recipients,
            _ if *is_twin => Recipients::Some(Vec::new()),
            (_, recipients) => recipients,
        };
        self.inner.check(recipients)
    }
}

#[derive(Debug)]
struct CopyReceiver(mpsc::Receiver<Message<PublicKey>>);

impl commonware_p2p::Receiver for CopyReceiver {
    type Error = mpsc::error::TryRecvError;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, Self::Error> {
        self.0.recv().await.ok_or(Self::Error::Disconnected)
    }

    fn capacity(&self) -> NonZeroUsize {
        QUEUE_CAPACITY
    }
}

/// Returns two receivers that each get every message of `source`.
fn duplicate_receiver(
    validator: Arc<Validator>,
    mut source: SharedReceiver,
) -> (CopyReceiver, CopyReceiver) {
    let [(original, original_copy), (twin, twin_copy)] =
        [(); 2].map(|()| mpsc::channel(QUEUE_CAPACITY.get()));
    tokio::spawn(async move {
        loop {
            let message = tokio::select! {
                biased;
                () = original.closed() => return,
                message = commonware_p2p::Receiver::recv(&mut source) => message,
            };
            let Ok(message) = message else { return };
            if validator.identify_peer(&message.0).is_some() {
                _ = twin.try_send(message.clone());
                _ = original.send(message).await;
            }
        }
    });
    (CopyReceiver(original_copy), CopyReceiver(twin_copy))
}

/// Runs the validator's engine, and starts its twin once a mode needs it.
pub(super) async fn run_engines(
    context: &Context,
    application: &Application,
    blocker: Oracle<PublicKey>,
    channels: EngineChannels,
) {
    let twin = Application {
        is_twin: true,
        ..application.clone()
    };
    let [
        (votes, mut twin_votes),
        (certificates, twin_certificates),
        (resolver, twin_resolver),
    ] = channels.map(|(inner, receiver)| {
        let (original_copy, twin_copy) =
            duplicate_receiver(application.validator.clone(), receiver);
        let filter = |application: &Application| FilteredSender {
            inner: inner.clone(),
            application: application.clone(),
        };
        (
            (filter(application), original_copy),
            (filter(&twin), twin_copy),
        )
    });
    let channels = [votes, certificates, resolver];
    let engine = run_simplex(
        context.child("simplex"),
        application.clone(),
        blocker.clone(),
        channels,
    );
    let run_twin = async {
        let switch = &application.validator.node.config.misbehavior;
        while !matches!(
            switch.get_mode(),
            Some(Misbehavior::SharedKey | Misbehavior::Equivocate)
        ) {
            tokio::time::sleep(MODE_POLL_INTERVAL).await;
            while twin_votes.1.0.try_recv().is_ok() {}
        }
        let channels = [twin_votes, twin_certificates, twin_resolver];
        run_simplex(context.child("twin"), twin, blocker, channels).await
    };
    tokio::select! {
        _ = engine => {}
        _ = run_twin => {}
    }
}
