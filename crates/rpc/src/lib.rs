//! Authenticated transport and the messages between nodes and clients.
