//! A PostgreSQL-protocol server that runs on the user's machine, and sends only verified rows.

mod catalog;
mod command;
mod connection;
mod copy;
mod error;
mod inert_settings;
mod message_loop;
mod parameters;
mod prepared;
mod protocol;
mod reply_writer;
mod saved_writes;
mod server;
mod settings;
mod transaction;
mod values;

pub use server::Proxy;
