//! The `tallyhouse` command.

mod allocator;
mod commands;
mod output;

use std::io::{self, Write};

use clap::Parser;
use tallyhouse_client::{ClientError, WriteError};
use tallyhouse_field::Backend;
use tallyhouse_rpc::RpcError;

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
    if let Some(error) = error.downcast_ref::<WriteError>() {
        return error.cause.kind.to_exit_code();
    }
    if let Some(error) = error.downcast_ref::<RpcError>() {
        return error.kind.to_exit_code();
    }
    INVALID_INPUT_CODE
}

fn run_command(command: commands::Command) -> anyhow::Result<()> {
    Backend::get_selected()?;
    command.run()
}

/// Exits without the destructors of C libraries. After those of AWS-LC, a thread that starts its
/// first TLS handshake aborts the process, and the runtime's threads may still be running.
fn exit_process(exit_code: u8) -> ! {
    signal_hook::low_level::exit(exit_code.into())
}

fn main() {
    allocator::configure_allocator();
    let exit_code = match run_command(Arguments::parse().command) {
        Ok(()) => 0,
        Err(error) if output::is_closed_pipe(&error) => 0,
        Err(error) => {
            output::print_error(&error);
            find_exit_code(&error)
        }
    };
    _ = io::stdout().flush();
    exit_process(exit_code)
}
