//! A PostgreSQL-protocol server that runs on the user's machine, and sends only verified rows.

mod catalog;
mod command;
mod connection;
mod copy;
mod message_loop;
mod protocol;
mod reply_writer;
mod server;
mod settings;
mod transaction;
mod values;

pub use server::Proxy;
