//! The choice of a [`PackedField`](crate::packed::PackedField) at run time.

use tallyhouse_field::Backend;

/// Curve arithmetic on one [`Backend`]. The free functions of this crate use the default.
#[derive(Debug, Clone, Copy, Default)]
pub struct CurveBackend(pub Backend);

impl CurveBackend {
    /// Returns every backend that this processor supports.
    pub fn list_supported() -> Vec<Self> {
        Backend::list_supported().into_iter().map(Self).collect()
    }
}

/// Evaluates `$body` with `$field` as the packed field of `$backend`. No other code names a vector
/// backend's type, so its instructions run only on a processor that supports them.
macro_rules! dispatch {
    ($backend:expr, $field:ident => $body:expr) => {
        match $backend.0 {
            tallyhouse_field::Backend::Portable => {
                type $field = $crate::packed::portable::Portable;
                $body
            }
            #[cfg(target_arch = "x86_64")]
            tallyhouse_field::Backend::Avx2(_) => {
                type $field = $crate::packed::avx2::Avx2;
                $body
            }
            #[cfg(target_arch = "x86_64")]
            tallyhouse_field::Backend::Ifma(_) => {
                type $field = $crate::packed::ifma::Ifma;
                $body
            }
        }
    };
}
pub(crate) use dispatch;
