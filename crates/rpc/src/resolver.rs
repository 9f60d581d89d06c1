//! Name resolution that outlives the timeout of a connection attempt.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    time::Duration,
};

use tokio::{sync::watch, time::timeout};

/// The wait for a new result before an earlier one is used.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);

type LookupFunction = fn(&str) -> io::Result<Vec<SocketAddr>>;

/// Resolves one `host:port`, with at most one lookup in progress. Clones share the results.
#[derive(Clone)]
pub struct AddressResolver {
    address: String,
    lookup_function: LookupFunction,
    state: watch::Sender<LookupState>,
}

struct LookupState {
    is_running: bool,
    /// The latest success, or the latest error if there has been none.
    result: Result<Vec<SocketAddr>, String>,
}

impl AddressResolver {
    pub fn new(address: String) -> Self {
        Self::with_lookup(address, |address| Ok(address.to_socket_addrs()?.collect()))
    }

    /// `lookup_function` replaces the system's resolver, and may block.
    pub fn with_lookup(address: String, lookup_function: LookupFunction) -> Self {
        let state = watch::Sender::new(LookupState {
            is_running: false,
            result: Err("no lookup has finished".into()),
        });
        Self {
            address,
            lookup_function,
            state,
        }
    }

    pub fn address(&self) -> &str {
        &self.address
    }

    /// As [`Self::refresh_addresses`], but returns known addresses if the lookup is slow.
    pub async fn resolve_addresses(&self) -> io::Result<Vec<SocketAddr>> {
        let mut refresh = std::pin::pin!(self.refresh_addresses());
        if let Ok(result) = timeout(REFRESH_TIMEOUT, &mut refresh).await {
            return result;
        }
        match self.get_result() {
            Ok(sockets) => Ok(sockets),
            Err(_) => refresh.await,
        }
    }

    /// Waits for a lookup, which continues if the future is dropped. Returns the addresses of the
    /// latest one that succeeded.
    pub async fn refresh_addresses(&self) -> io::Result<Vec<SocketAddr>> {
        if let Ok(socket) = self.address.parse() {
            return Ok(vec![socket]);
        }
        if self
            .state
            .send_if_modified(|state| !std::mem::replace(&mut state.is_running, true))
        {
            // A runtime would wait for a blocking task of its own when it shuts down.
            let this = self.clone();
            let run_lookup = move || this.store_result((this.lookup_function)(&this.address));
            if let Err(error) = std::thread::Builder::new()
                .name("resolver".into())
                .spawn(run_lookup)
            {
                self.store_result(Err(error));
            }
        }
        _ = self
            .state
            .subscribe()
            .wait_for(|state| !state.is_running)
            .await;
        self.get_result()
    }

    fn store_result(&self, result: io::Result<Vec<SocketAddr>>) {
        self.state.send_modify(|state| {
            state.is_running = false;
            if result.is_ok() || state.result.is_err() {
                state.result = result.map_err(|error| error.to_string());
            }
        });
    }

    fn get_result(&self) -> io::Result<Vec<SocketAddr>> {
        let result = self.state.borrow().result.clone();
        result
            .map_err(|error| io::Error::other(format!("cannot resolve {}: {error}", self.address)))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[tokio::test]
    async fn lookup_that_outlasts_its_caller_serves_the_next_one() {
        static BARRIER: Barrier = Barrier::new(2);
        let resolver = AddressResolver::with_lookup("slow.test:7".into(), |_| {
            BARRIER.wait();
            Ok(vec![SocketAddr::from(([127, 0, 0, 1], 7))])
        });
        assert!(
            timeout(2 * REFRESH_TIMEOUT, resolver.resolve_addresses())
                .await
                .is_err()
        );
        // Only the first lookup ever finishes.
        BARRIER.wait();
        for _ in 0..3 {
            let result = timeout(Duration::from_secs(60), resolver.resolve_addresses()).await;
            assert_eq!(result.unwrap().unwrap()[0].port(), 7);
        }
    }
}
