//! The channels of the mesh over which engines exchange votes, certificates and missing certificates.
//!
//! An engine blocks a peer that sends a message of another epoch, so each epoch has its own channels.
//! Epoch 0 has those of the releases without epochs, and later ones have subchannels of three others.

use std::{collections::BTreeMap, io, num::NonZeroUsize, sync::Arc, time::SystemTime};

use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{
    Channel, CheckedSender, LimitedSender, Message, Receiver as _, Recipients,
    utils::mux::{MuxHandle, Muxer, SubReceiver, SubSender},
};
use commonware_runtime::{IoBufs, Supervisor, tokio::Context};

use super::mesh::{Receiver, Sender};

const INITIAL_CHANNELS: [Channel; 3] = [0, 1, 2];
const MULTIPLEXED_CHANNELS: [Channel; 3] = [7, 8, 9];

/// One end of a channel of epoch 0, or of a later one.
#[derive(Debug, Clone)]
pub(super) enum ChannelEnd<I, M> {
    Initial(I),
    Multiplexed(M),
}

pub(super) type EpochSender = ChannelEnd<Sender, SubSender<Sender>>;
/// For votes, certificates and the resolver.
pub(super) type EngineChannels = [(EpochSender, SharedReceiver); 3];

/// A channel that the successive engines of one epoch read, one at a time.
#[derive(Debug, Clone)]
pub(super) struct SharedReceiver {
    inner: Arc<tokio::sync::Mutex<ChannelEnd<Receiver, SubReceiver<PublicKey>>>>,
    capacity: NonZeroUsize,
}

pub(super) struct EpochChannels {
    multiplexers: [MuxHandle<Sender>; 3],
    by_epoch: BTreeMap<u64, EngineChannels>,
}

impl EpochChannels {
    pub fn new(context: &Context, mut register: impl FnMut(Channel) -> (Sender, Receiver)) -> Self {
        let initial = INITIAL_CHANNELS
            .map(&mut register)
            .map(|(sender, receiver)| {
                (
                    ChannelEnd::Initial(sender),
                    SharedReceiver::new(ChannelEnd::Initial(receiver)),
                )
            });
        let multiplexers = MULTIPLEXED_CHANNELS.map(|channel| {
            let (sender, receiver) = register(channel);
            let context = context
                .child("multiplexer")
                .with_attribute("channel", channel);
            let (multiplexer, handle) = Muxer::new(context, sender, receiver);
            multiplexer.start();
            handle
        });
        Self {
            multiplexers,
            by_epoch: BTreeMap::from([(0, initial)]),
        }
    }

    /// Returns the channels of `epoch`, and closes earlier ones. It also opens those of the next epoch,
    /// which keep the messages of the validators that enter it first.
    pub async fn open_epoch(&mut self, epoch: u64) -> anyhow::Result<EngineChannels> {
        for opened in [epoch, epoch + 1] {
            if !self.by_epoch.contains_key(&opened) {
                let channels = self.register_subchannels(opened).await?;
                self.by_epoch.insert(opened, channels);
            }
        }
        self.by_epoch.retain(|other, _| *other >= epoch);
        Ok(self.by_epoch[&epoch].clone())
    }

    async fn register_subchannels(&self, epoch: u64) -> anyhow::Result<EngineChannels> {
        let [votes, certificates, resolver] = self.multiplexers.clone().map(async |mut handle| {
            let (sender, receiver) = handle.register(epoch).await?;
            anyhow::Ok((
                ChannelEnd::Multiplexed(sender),
                SharedReceiver::new(ChannelEnd::Multiplexed(receiver)),
            ))
        });
        Ok([votes.await?, certificates.await?, resolver.await?])
    }
}

impl SharedReceiver {
    fn new(end: ChannelEnd<Receiver, SubReceiver<PublicKey>>) -> Self {
        Self {
            capacity: match &end {
                ChannelEnd::Initial(receiver) => receiver.capacity(),
                ChannelEnd::Multiplexed(receiver) => receiver.capacity(),
            },
            inner: Arc::new(end.into()),
        }
    }
}

impl commonware_p2p::Receiver for SharedReceiver {
    type Error = io::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> io::Result<Message<PublicKey>> {
        match &mut *self.inner.lock().await {
            ChannelEnd::Initial(receiver) => receiver.recv().await.map_err(io::Error::other),
            ChannelEnd::Multiplexed(receiver) => receiver.recv().await.map_err(io::Error::other),
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.capacity
    }
}

impl LimitedSender for EpochSender {
    type PublicKey = PublicKey;
    type Checked<'a> = ChannelEnd<
        <Sender as LimitedSender>::Checked<'a>,
        <SubSender<Sender> as LimitedSender>::Checked<'a>,
    >;

    fn check(
        &mut self,
        recipients: Recipients<PublicKey>,
    ) -> Result<Self::Checked<'_>, SystemTime> {
        match self {
            Self::Initial(sender) => sender.check(recipients).map(ChannelEnd::Initial),
            Self::Multiplexed(sender) => sender.check(recipients).map(ChannelEnd::Multiplexed),
        }
    }
}

impl<I, M> CheckedSender for ChannelEnd<I, M>
where
    I: CheckedSender<PublicKey = PublicKey>,
    M: CheckedSender<PublicKey = PublicKey>,
{
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        match self {
            Self::Initial(sender) => sender.recipients(),
            Self::Multiplexed(sender) => sender.recipients(),
        }
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        match self {
            Self::Initial(sender) => sender.send(message, priority),
            Self::Multiplexed(sender) => sender.send(message, priority),
        }
    }
}
