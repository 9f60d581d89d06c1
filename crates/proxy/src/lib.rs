//! A PostgreSQL-protocol front end to the verifying client.
