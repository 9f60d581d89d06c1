//! Accesses that return an error where indexing would panic.

use std::{panic::Location, slice::SliceIndex};

/// A missing item that earlier code guarantees. It is a bug, and a verifier rejects on it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("internal error: an expected item is missing at {0}")]
pub struct InvariantError(&'static Location<'static>);

/// Returns `item`, or an error with the location of the call.
#[inline]
#[track_caller]
pub fn require_item<T>(item: Option<T>) -> Result<T, InvariantError> {
    item.ok_or(InvariantError(Location::caller()))
}

/// Indexing of a slice, where an index that is out of range is an [`InvariantError`].
pub trait CheckedSlice<T> {
    fn try_get<I: SliceIndex<[T]>>(&self, index: I) -> Result<&I::Output, InvariantError>;

    fn try_get_mut<I: SliceIndex<[T]>>(
        &mut self,
        index: I,
    ) -> Result<&mut I::Output, InvariantError>;

    /// Returns the item at each of `indexes`.
    fn try_select(&self, indexes: &[usize]) -> Result<Vec<T>, InvariantError>
    where
        T: Clone;
}

impl<T> CheckedSlice<T> for [T] {
    #[inline]
    #[track_caller]
    fn try_get<I: SliceIndex<[T]>>(&self, index: I) -> Result<&I::Output, InvariantError> {
        require_item(self.get(index))
    }

    #[inline]
    #[track_caller]
    fn try_get_mut<I: SliceIndex<[T]>>(
        &mut self,
        index: I,
    ) -> Result<&mut I::Output, InvariantError> {
        require_item(self.get_mut(index))
    }

    #[track_caller]
    fn try_select(&self, indexes: &[usize]) -> Result<Vec<T>, InvariantError>
    where
        T: Clone,
    {
        require_item(indexes.iter().map(|x| self.get(*x).cloned()).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_index_out_of_range_names_the_calling_line() {
        assert_eq!([5, 6].try_select(&[1, 1, 0]), Ok(vec![6, 6, 5]));
        let (error, line) = ([5, 6].try_select(&[0, 2]).unwrap_err(), line!());
        assert!(error.to_string().contains(&format!("checked.rs:{line}:")));
        assert!([5, 6].try_get(1..3).is_err());
    }
}
