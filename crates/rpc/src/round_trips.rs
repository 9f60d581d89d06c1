//! What the responses of each node show about its distance and liveness.

use std::{collections::HashMap, time::Duration};

use parking_lot::Mutex;
use tallyhouse_primitives::NodeId;
use tokio::time::Instant;

/// A slower call raises the estimate by at most this fraction.
const GROWTH_DIVISOR: u32 = 128;

#[derive(Default)]
pub(crate) struct RoundTrips(Mutex<HashMap<NodeId, Contact>>);

#[derive(Clone, Copy)]
pub(crate) struct Contact {
    pub round_trip: Option<Duration>,
    pub responded_at: Instant,
}

impl RoundTrips {
    /// `duration` is set for a call that needs almost no work. Queues and handshakes only add to it,
    /// so the estimate follows the fastest recent calls.
    pub fn record_response(&self, node: NodeId, duration: Option<Duration>) {
        let mut contacts = self.0.lock();
        let previous = contacts.get(&node).and_then(|contact| contact.round_trip);
        let round_trip = match (previous, duration) {
            (Some(old), Some(new)) => Some(new.min(old + old / GROWTH_DIVISOR)),
            _ => previous.or(duration),
        };
        let responded_at = Instant::now();
        contacts.insert(
            node,
            Contact {
                round_trip,
                responded_at,
            },
        );
    }

    pub fn get_contact(&self, node: NodeId) -> Option<Contact> {
        self.0.lock().get(&node).copied()
    }
}
