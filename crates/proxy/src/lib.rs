//! A PostgreSQL-protocol server that runs on the user's machine, and sends only verified rows.

mod catalog;
mod connection;
mod copy;
mod protocol;
mod server;
mod settings;
mod values;

pub use server::Proxy;
