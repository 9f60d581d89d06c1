//! Restores the terminal's mode if a signal ends the shell during a statement.

#![allow(
    unsafe_code,
    reason = "signal-hook and tokio cannot give a signal its default action again"
)]

use std::{io, mem, os::fd::BorrowedFd, ptr, sync::OnceLock};

use libc::c_int;
use rustix::{
    process::getpgrp,
    termios::{OptionalActions, Termios, tcgetpgrp, tcsetattr},
};

const TERMINATION_SIGNALS: [c_int; 3] = [libc::SIGHUP, libc::SIGQUIT, libc::SIGTERM];

static ORIGINAL_MODE: OnceLock<Termios> = OnceLock::new();

/// Handles [`TERMINATION_SIGNALS`] until it is dropped. That must precede each use of the editor, which
/// stops a background job before a handler can end it.
pub struct SignalGuard {
    previous_actions: Vec<(c_int, libc::sigaction)>,
}

/// Makes only system calls, so it is async-signal-safe.
extern "C" fn restore_mode_and_raise(signal: c_int) {
    // SAFETY: The process never closes standard input.
    let terminal = unsafe { BorrowedFd::borrow_raw(libc::STDIN_FILENO) };
    // The terminal would stop a background job, and has the mode of another program.
    let is_in_background = tcgetpgrp(terminal).is_ok_and(|group| group != getpgrp());
    if let Some(mode) = ORIGINAL_MODE.get().filter(|_| !is_in_background) {
        _ = tcsetattr(terminal, OptionalActions::Now, mode);
    }
    // `SA_RESETHAND` has restored the default action.
    _ = signal_hook::low_level::raise(signal);
}

/// Returns the action of `signal`, and replaces it if `action` is set.
fn swap_action(signal: c_int, action: Option<&libc::sigaction>) -> io::Result<libc::sigaction> {
    // SAFETY: Zeros are a valid `sigaction`, and each pointer is null or valid. `action` is an earlier
    // one of `signal`, or has `restore_mode_and_raise`.
    unsafe {
        let mut previous = mem::zeroed();
        match libc::sigaction(
            signal,
            action.map_or(ptr::null(), ptr::from_ref),
            &mut previous,
        ) {
            0 => Ok(previous),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

impl SignalGuard {
    /// Only the first `original_mode` of a process counts.
    pub fn install(original_mode: &Termios) -> io::Result<Self> {
        ORIGINAL_MODE.get_or_init(|| original_mode.clone());
        let mut previous_actions = Vec::new();
        for signal in TERMINATION_SIGNALS {
            let mut action = swap_action(signal, None)?;
            // An ignored signal stays ignored.
            if action.sa_sigaction == libc::SIG_DFL {
                action.sa_sigaction = restore_mode_and_raise as *const () as libc::sighandler_t;
                action.sa_flags = libc::SA_RESETHAND | libc::SA_NODEFER;
                previous_actions.push((signal, swap_action(signal, Some(&action))?));
            }
        }
        Ok(Self { previous_actions })
    }
}

impl Drop for SignalGuard {
    fn drop(&mut self) {
        for (signal, action) in &self.previous_actions {
            // This fails only for an invalid signal.
            _ = swap_action(*signal, Some(action));
        }
    }
}
