//! Adds up the thread's CPU time in each of the prover's `tracing` spans.

use std::cell::RefCell;

use rustix::time::{ClockId, clock_gettime};
use tracing::{Subscriber, span::Id};
use tracing_subscriber::{Layer, layer::Context, registry::LookupSpan};

/// The names of the spans. The last stage takes the time outside all others.
pub const STAGES: [&str; 9] = [
    "witnesses",
    "commitments",
    "columns",
    "buses",
    "rows",
    "pushforwards",
    "lookups",
    "closing",
    "other",
];

/// Nanoseconds, in the order of [`STAGES`].
pub type StageTimes = [f64; STAGES.len()];

#[derive(Default)]
struct Clock {
    times: StageTimes,
    open_stages: Vec<usize>,
    last_time_ns: f64,
}

thread_local! {
    static CLOCK: RefCell<Clock> = RefCell::default();
}

impl Clock {
    /// Charges the time since the last call to the innermost open stage.
    fn charge_time(&mut self) {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        let time_ns = time.tv_sec as f64 * 1e9 + time.tv_nsec as f64;
        let stage = self.open_stages.last().copied();
        self.times[stage.unwrap_or(STAGES.len() - 1)] += time_ns - self.last_time_ns;
        self.last_time_ns = time_ns;
    }
}

/// Returns the times of the calling thread since its last call.
pub fn take_times() -> StageTimes {
    CLOCK.with_borrow_mut(|clock| {
        clock.charge_time();
        std::mem::take(&mut clock.times)
    })
}

pub struct StageLayer;

impl<S: Subscriber + for<'a> LookupSpan<'a>> Layer<S> for StageLayer {
    fn on_enter(&self, id: &Id, context: Context<S>) {
        let name = context.metadata(id).map(|metadata| metadata.name());
        let stage = STAGES.iter().position(|stage| Some(*stage) == name);
        CLOCK.with_borrow_mut(|clock| {
            clock.charge_time();
            clock.open_stages.push(stage.unwrap_or(STAGES.len() - 1));
        });
    }

    fn on_exit(&self, _: &Id, _: Context<S>) {
        CLOCK.with_borrow_mut(|clock| {
            clock.charge_time();
            clock.open_stages.pop();
        });
    }
}
