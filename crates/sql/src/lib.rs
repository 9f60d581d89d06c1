//! SQL planning and local evaluation over verified groups.
