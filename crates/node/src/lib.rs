//! The node process: configuration and service start-up.
