//! Compilation of query plans to constraint programs and witnesses.
