//! Name resolution and type checking.

mod type_name;

pub use type_name::bind_type;
