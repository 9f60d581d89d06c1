//! Read-only file mappings, and points viewed in their in-memory representation.
//!
//! The representation is x and y as little-endian Montgomery residues with R = 2^384, and all
//! zeros for the point at infinity.

#![allow(unsafe_code, reason = "memory mapping")]

use std::{fs::File, io, ops::Deref, slice};

use memmap2::{Mmap, MmapMut};
use tallyhouse_curve::G1Affine;

/// Immutable page-aligned bytes. Processes that map the same file share its memory.
#[derive(Debug)]
pub struct MappedFile(Mmap);

impl MappedFile {
    /// Maps `file`, which may be replaced by a rename but must not be modified while mapped.
    pub fn open(file: &File) -> io::Result<Self> {
        // SAFETY: the mapping is read-only, and the file's writers only ever rename over it.
        unsafe { Mmap::map(file) }.map(Self)
    }

    /// Copies the concatenation of `parts` into an anonymous mapping.
    pub fn from_parts(parts: &[&[u8]]) -> io::Result<Self> {
        let mut memory = MmapMut::map_anon(parts.iter().map(|part| part.len()).sum())?;
        let mut remaining = &mut memory[..];
        for part in parts {
            io::Write::write_all(&mut remaining, part)?;
        }
        memory.make_read_only().map(Self)
    }
}

impl Deref for MappedFile {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

/// Returns the in-memory representation of `points`.
pub fn view_as_bytes(points: &[G1Affine]) -> &[u8] {
    // SAFETY: `G1Affine` is a transparent wrapper of twelve `u64` without padding.
    unsafe { slice::from_raw_parts(points.as_ptr().cast(), size_of_val(points)) }
}

/// Inverts [`view_as_bytes`]. Returns `None` if `bytes` is misaligned or ends in a partial point.
///
/// # Soundness
///
/// The points are not validated. The caller authenticates `bytes`, for example by a digest.
pub fn view_as_points(bytes: &[u8]) -> Option<&[G1Affine]> {
    let start = bytes.as_ptr().cast::<G1Affine>();
    let is_valid = start.is_aligned() && bytes.len().is_multiple_of(size_of::<G1Affine>());
    // SAFETY: alignment and length were checked, and every bit pattern is a valid `[u64; 12]`.
    is_valid.then(|| unsafe { slice::from_raw_parts(start, bytes.len() / size_of::<G1Affine>()) })
}
