//! The `tallyhouse` command.

mod allocator;
mod commands;
mod output;

use std::process::ExitCode;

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

fn main() -> ExitCode {
    allocator::configure_allocator();
    match run_command(Arguments::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if output::is_closed_pipe(&error) => ExitCode::SUCCESS,
        Err(error) => {
            output::print_error(&error);
            ExitCode::from(find_exit_code(&error))
        }
    }
}
