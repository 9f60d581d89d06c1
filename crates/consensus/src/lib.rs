//! Validators and chain followers.
