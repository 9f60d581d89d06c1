//! The selection of the instruction set for field and curve arithmetic.

use std::{fmt, str::FromStr, sync::LazyLock};

const VARIABLE_NAME: &str = "TALLYHOUSE_BACKEND";
const PORTABLE_NAME: &str = "portable";
const AVX2_NAME: &str = "avx2";
const IFMA_NAME: &str = "ifma";

/// An implementation of field and curve arithmetic that this processor supports. All backends give
/// identical results.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Backend {
    /// Scalar instructions, for every processor.
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2(Avx2Support),
    #[cfg(target_arch = "x86_64")]
    Ifma(IfmaSupport),
}

/// Proof that the processor supports AVX2, FMA, BMI1, BMI2 and ADX.
#[cfg(target_arch = "x86_64")]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Avx2Support(());

/// Proof that the processor supports AVX-512 F, DQ, BW, VL and IFMA.
#[cfg(target_arch = "x86_64")]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct IfmaSupport(());

/// A value of `TALLYHOUSE_BACKEND` that selects no backend.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BackendError {
    #[error("{VARIABLE_NAME} is {name:?}, expected {IFMA_NAME}, {AVX2_NAME} or {PORTABLE_NAME}")]
    Unknown { name: String },
    #[error(
        "{VARIABLE_NAME} is {name:?}, but this processor supports only: {}",
        supported_names.join(", ")
    )]
    Unsupported {
        name: String,
        supported_names: Vec<&'static str>,
    },
}

impl Backend {
    /// Returns every backend that this processor supports, from the slowest to the fastest.
    pub fn list_supported() -> Vec<Self> {
        let candidates = [
            Some(Self::Portable),
            #[cfg(target_arch = "x86_64")]
            (is_x86_feature_detected!("avx2")
                && is_x86_feature_detected!("fma")
                && is_x86_feature_detected!("bmi1")
                && is_x86_feature_detected!("bmi2")
                && is_x86_feature_detected!("adx"))
            .then_some(Self::Avx2(Avx2Support(()))),
            #[cfg(target_arch = "x86_64")]
            (is_x86_feature_detected!("avx512f")
                && is_x86_feature_detected!("avx512dq")
                && is_x86_feature_detected!("avx512bw")
                && is_x86_feature_detected!("avx512vl")
                && is_x86_feature_detected!("avx512ifma"))
            .then_some(Self::Ifma(IfmaSupport(()))),
        ];
        candidates.into_iter().flatten().collect()
    }

    /// Returns the backend of this process: the one that `TALLYHOUSE_BACKEND` names, or the fastest
    /// if the variable is unset or empty. The variable is read once.
    ///
    /// Every entry point of the product calls this before it computes, and reports the error.
    pub fn get_selected() -> Result<Self, BackendError> {
        static SELECTED: LazyLock<Result<Backend, BackendError>> = LazyLock::new(|| {
            let name = std::env::var_os(VARIABLE_NAME).unwrap_or_default();
            name.to_string_lossy().parse()
        });
        SELECTED.clone()
    }

    /// Returns the value of `TALLYHOUSE_BACKEND` that selects this backend.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Portable => PORTABLE_NAME,
            #[cfg(target_arch = "x86_64")]
            Self::Avx2(_) => AVX2_NAME,
            #[cfg(target_arch = "x86_64")]
            Self::Ifma(_) => IFMA_NAME,
        }
    }

    /// Returns the item of `supported` that has `name`, or the last one if `name` is empty.
    fn find_by_name(name: &str, supported: &[Self]) -> Result<Self, BackendError> {
        let is_match = |backend: &&Self| name.is_empty() || backend.get_name() == name;
        match (supported.iter().rfind(is_match), name) {
            (Some(backend), _) => Ok(*backend),
            (None, IFMA_NAME | AVX2_NAME) => Err(BackendError::Unsupported {
                name: name.into(),
                supported_names: supported.iter().map(|x| x.get_name()).collect(),
            }),
            (None, _) => Err(BackendError::Unknown { name: name.into() }),
        }
    }
}

/// The result of [`Backend::get_selected`]. Arithmetic has no error path, so a program that ignores
/// that function's error computes with the portable backend.
impl Default for Backend {
    fn default() -> Self {
        static DEFAULT: LazyLock<Backend> =
            LazyLock::new(|| Backend::get_selected().unwrap_or(Backend::Portable));
        *DEFAULT
    }
}

impl FromStr for Backend {
    type Err = BackendError;

    fn from_str(name: &str) -> Result<Self, BackendError> {
        Self::find_by_name(name, &Self::list_supported())
    }
}

impl fmt::Display for Backend {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.get_name())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_select_supported_backends_and_the_default_is_the_fastest() {
        let supported = Backend::list_supported();
        for backend in &supported {
            assert_eq!(backend.to_string().parse(), Ok(*backend));
        }
        assert_eq!("".parse().ok().as_ref(), supported.last());
    }

    #[test]
    fn unknown_and_unsupported_names_are_errors() {
        let get_message = |name| {
            let error = Backend::find_by_name(name, &[Backend::Portable]).unwrap_err();
            error.to_string()
        };
        assert_eq!(
            get_message("neon"),
            r#"TALLYHOUSE_BACKEND is "neon", expected ifma, avx2 or portable"#
        );
        assert_eq!(
            get_message("ifma"),
            r#"TALLYHOUSE_BACKEND is "ifma", but this processor supports only: portable"#
        );
    }
}
