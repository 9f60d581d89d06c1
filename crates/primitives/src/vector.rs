//! Compact vectors of integers: the values that are stored, committed to and proved over.

use std::ops::{BitOr, Range};

use ethnum::I256;

/// An owned vector of integers. The variant is a storage width and never affects a result.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum IntVector {
    U8(Vec<u8>),
    U16(Vec<u16>),
    I32(Vec<i32>),
    I64(Vec<i64>),
    /// Values of magnitude below 2^250.
    Wide(Vec<I256>),
}

/// A borrowed [`IntVector`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum IntSlice<'a> {
    U8(&'a [u8]),
    U16(&'a [u16]),
    I32(&'a [i32]),
    I64(&'a [i64]),
    Wide(&'a [I256]),
}

/// Evaluates `$body` with `$values` bound to the typed slice inside an [`IntSlice`].
#[macro_export]
macro_rules! match_int_slice {
    ($slice:expr, $values:ident => $body:expr) => {
        match $slice {
            $crate::IntSlice::U8($values) => $body,
            $crate::IntSlice::U16($values) => $body,
            $crate::IntSlice::I32($values) => $body,
            $crate::IntSlice::I64($values) => $body,
            $crate::IntSlice::Wide($values) => $body,
        }
    };
}

impl IntVector {
    /// Stores `values` in the narrowest variant that holds `min..=max`, which must contain them.
    pub fn collect_in_range(values: impl Iterator<Item = I256>, min: I256, max: I256) -> Self {
        let fits = |low: i64, high: i64| min >= I256::from(low) && max <= I256::from(high);
        if fits(0, u8::MAX.into()) {
            Self::U8(values.map(I256::as_u8).collect())
        } else if fits(0, u16::MAX.into()) {
            Self::U16(values.map(I256::as_u16).collect())
        } else if fits(i32::MIN.into(), i32::MAX.into()) {
            Self::I32(values.map(I256::as_i32).collect())
        } else if fits(i64::MIN, i64::MAX) {
            Self::I64(values.map(I256::as_i64).collect())
        } else {
            Self::Wide(values.collect())
        }
    }

    /// Stores `values` in the narrowest variant that holds them.
    pub fn from_values(values: &[I256]) -> Self {
        let min = values.iter().copied().min().unwrap_or_default();
        let max = values.iter().copied().max().unwrap_or_default();
        Self::collect_in_range(values.iter().copied(), min, max)
    }

    pub fn as_slice(&self) -> IntSlice<'_> {
        match self {
            Self::U8(values) => IntSlice::U8(values),
            Self::U16(values) => IntSlice::U16(values),
            Self::I32(values) => IntSlice::I32(values),
            Self::I64(values) => IntSlice::I64(values),
            Self::Wide(values) => IntSlice::Wide(values),
        }
    }

    pub fn len(&self) -> usize {
        self.as_slice().len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

impl<'a> IntSlice<'a> {
    pub fn len(self) -> usize {
        match_int_slice!(self, values => values.len())
    }

    pub fn is_empty(self) -> bool {
        self.len() == 0
    }

    /// Returns the value at `index`, or the padding value 0 past the end.
    #[allow(
        clippy::useless_conversion,
        reason = "the macro expands one body for every width"
    )]
    #[inline]
    pub fn get_padded(self, index: usize) -> I256 {
        match_int_slice!(self, values => values.get(index).map_or(I256::ZERO, |v| I256::from(*v)))
    }

    pub fn iter(self) -> impl ExactSizeIterator<Item = I256> + 'a {
        (0..self.len()).map(move |index| self.get_padded(index))
    }

    /// Returns the values in `range`, clipped to the length.
    pub fn slice(self, range: Range<usize>) -> Self {
        let range = range.start..range.end.min(self.len());
        match self {
            Self::U8(values) => Self::U8(values.get(range).unwrap_or_default()),
            Self::U16(values) => Self::U16(values.get(range).unwrap_or_default()),
            Self::I32(values) => Self::I32(values.get(range).unwrap_or_default()),
            Self::I64(values) => Self::I64(values.get(range).unwrap_or_default()),
            Self::Wide(values) => Self::Wide(values.get(range).unwrap_or_default()),
        }
    }

    /// Returns the values without their trailing zeros.
    #[inline]
    pub fn trim_zeros(self) -> Self {
        fn find_end<T: Copy + Default + PartialEq + BitOr<Output = T>>(values: &[T]) -> usize {
            // Unlike a search, a fold is vectorized.
            let is_zero = |run: &&[T]| run.iter().fold(T::default(), |x, y| x | *y) == T::default();
            let zero_count: usize = values.rchunks(64).take_while(is_zero).map(<[T]>::len).sum();
            let mut rest = values.iter().take(values.len() - zero_count);
            rest.rposition(|x| *x != T::default())
                .map_or(0, |row| row + 1)
        }
        self.slice(0..match_int_slice!(self, values => find_end(values)))
    }

    pub fn to_vector(self) -> IntVector {
        match self {
            Self::U8(values) => IntVector::U8(values.to_vec()),
            Self::U16(values) => IntVector::U16(values.to_vec()),
            Self::I32(values) => IntVector::I32(values.to_vec()),
            Self::I64(values) => IntVector::I64(values.to_vec()),
            Self::Wide(values) => IntVector::Wide(values.to_vec()),
        }
    }
}
