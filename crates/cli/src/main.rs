//! The `tallyhouse` command.

mod commands;
mod output;

use std::process::ExitCode;

use clap::Parser;
use tallyhouse_client::ClientError;
use tallyhouse_rpc::RpcError;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// How long freed memory is kept. A proof that has to fault its memory in again is much slower.
const PURGE_DELAY_MS: std::ffi::c_long = 900_000;
/// Only larger blocks are returned to the system as soon as they are freed.
const IMMEDIATE_PURGE_KIB: std::ffi::c_long = 1 << 20;

/// The exit code of bad usage or input, and of every error without a code of its own.
const INVALID_INPUT_CODE: u8 = 2;

#[derive(Parser)]
#[command(name = "tallyhouse", version, about)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

fn find_exit_code(error: &anyhow::Error) -> u8 {
    if let Some(error) = error.downcast_ref::<ClientError>() {
        return error.kind.to_exit_code();
    }
    if let Some(error) = error.downcast_ref::<RpcError>() {
        return error.kind.to_exit_code();
    }
    INVALID_INPUT_CODE
}

fn main() -> ExitCode {
    use mimalloc::{option_set, sys};
    option_set(sys::mi_option_purge_delay, PURGE_DELAY_MS);
    // The default multiplies the delay by 4.
    option_set(sys::mi_option_arena_purge_mult, 1);
    option_set(
        sys::mi_option_arena_purge_immediate_size,
        IMMEDIATE_PURGE_KIB,
    );
    // A vector that grows stays in memory that has been touched.
    option_set(sys::mi_option_remap_threshold, 0);
    match Arguments::parse().command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if output::is_closed_pipe(&error) => ExitCode::SUCCESS,
        Err(error) => {
            output::print_error(&error);
            ExitCode::from(find_exit_code(&error))
        }
    }
}
