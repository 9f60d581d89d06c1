//! Sequencing, replication and repair of appended rows.
