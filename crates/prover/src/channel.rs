//! The messages between the provers of one proof. They are not masked, so they are as secret as rows.

use std::{panic::resume_unwind, sync::mpsc};

use serde::{Serialize, de::DeserializeOwned};
use tallyhouse_primitives::codec;

/// Why a prover did not get the messages of the others.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ChannelError {
    #[error("another prover has ended the joint proof")]
    Closed,
    #[error("the prover of share {share_index} is late")]
    Timeout { share_index: usize },
    #[error("a message of another prover is malformed: {0}")]
    Malformed(String),
}

/// Connects the provers of all shares. Each makes the same sequence of exchanges.
pub trait Channel {
    fn get_share_index(&self) -> usize;
    fn count_shares(&self) -> usize;

    /// Sends each share its entry of `messages`, and blocks until it can return the one from each.
    fn exchange_messages(&self, messages: Vec<Vec<u8>>) -> Result<Vec<Vec<u8>>, ChannelError>;
}

impl dyn Channel + '_ {
    /// Returns the `value` of each share.
    pub fn gather_values<T: Serialize + DeserializeOwned>(
        &self,
        value: &T,
    ) -> Result<Vec<T>, ChannelError> {
        self.exchange_encoded(vec![codec::encode(value); self.count_shares()])
    }

    /// As [`Channel::exchange_messages`], and decodes the results.
    pub fn exchange_encoded<T: DeserializeOwned>(
        &self,
        messages: Vec<Vec<u8>>,
    ) -> Result<Vec<T>, ChannelError> {
        let messages = self.exchange_messages(messages)?;
        let values = messages.iter().map(|message| codec::decode(message));
        (values.collect::<Result<_, _>>()).map_err(|x| ChannelError::Malformed(x.to_string()))
    }
}

struct ThreadChannel {
    share_index: usize,
    senders: Vec<mpsc::Sender<Vec<u8>>>,
    receivers: Vec<mpsc::Receiver<Vec<u8>>>,
}

impl Channel for ThreadChannel {
    fn get_share_index(&self) -> usize {
        self.share_index
    }

    fn count_shares(&self) -> usize {
        self.senders.len()
    }

    fn exchange_messages(&self, messages: Vec<Vec<u8>>) -> Result<Vec<Vec<u8>>, ChannelError> {
        for (sender, message) in self.senders.iter().zip(messages) {
            sender.send(message).map_err(|_| ChannelError::Closed)?;
        }
        (self
            .receivers
            .iter()
            .map(|x| x.recv().map_err(|_| ChannelError::Closed)))
        .collect()
    }
}

/// Calls `prove` on a new thread for each of `share_count` shares, for tests and measurements.
pub fn run_local_shares<T: Send>(
    share_count: usize,
    prove: impl Fn(&dyn Channel) -> T + Sync,
) -> Vec<T> {
    let mut channels = Vec::from_iter((0..share_count).map(|share_index| ThreadChannel {
        share_index,
        senders: Vec::new(),
        receivers: Vec::new(),
    }));
    for link in 0..share_count * share_count {
        let (sender, receiver) = mpsc::channel();
        channels[link / share_count].senders.push(sender);
        channels[link % share_count].receivers.push(receiver);
    }
    std::thread::scope(|scope| {
        let prove = &prove;
        let threads = Vec::from_iter(channels.into_iter().map(|x| scope.spawn(move || prove(&x))));
        Vec::from_iter(
            threads
                .into_iter()
                .map(|x| x.join().unwrap_or_else(|x| resume_unwind(x))),
        )
    })
}
