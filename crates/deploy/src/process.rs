//! Signals and ports of node processes on this machine.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    os::unix::ffi::OsStrExt,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::ensure;
use rustix::process::{Pid, Signal, kill_process};

/// Below Linux's ephemeral range, so that no outgoing connection takes a stopped node's port.
const PORTS: std::ops::Range<u16> = 16_384..32_768;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Returns whether `pid` is a live process with the argument `config_path`, and not a zombie or an
/// unrelated process that has reused the id.
pub(crate) fn is_node_process(pid: u32, config_path: &Path) -> bool {
    fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|command_line| {
        let mut arguments = command_line.split(|byte| *byte == 0);
        arguments.any(|argument| argument == config_path.as_os_str().as_bytes())
    })
}

pub(crate) fn send_signal(pid: u32, config_path: &Path, signal: Signal) {
    if is_node_process(pid, config_path)
        && let Some(pid) = Pid::from_raw(pid as i32)
    {
        // This fails only if the process has exited since the check.
        _ = kill_process(pid, signal);
    }
}

/// Blocks until `condition` holds, and returns false after `timeout`.
pub(crate) fn wait_until(timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    while !condition() {
        if Instant::now() > deadline {
            return false;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    true
}

pub(crate) fn is_address_free(address: SocketAddr) -> bool {
    TcpListener::bind(address).is_ok()
}

/// Returns `count` free loopback ports. They start at a random one, to avoid concurrent networks.
pub(crate) fn find_free_ports(count: usize) -> anyhow::Result<Vec<u16>> {
    let start = rand::random_range(PORTS);
    let candidates = (start..PORTS.end).chain(PORTS.start..start);
    let free = candidates.filter(|port| is_address_free((Ipv4Addr::LOCALHOST, *port).into()));
    let ports = Vec::from_iter(free.take(count));
    ensure!(
        ports.len() == count,
        "{} ports in {PORTS:?} are free, expected {count}",
        ports.len()
    );
    Ok(ports)
}
