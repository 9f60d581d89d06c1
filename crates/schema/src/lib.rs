//! Table schemas, values and their encoding as integer vectors.
