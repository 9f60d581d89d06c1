//! The part of the reference string that committers and provers need, and its file format.
//!
//! After a 64-byte header the file holds points in their in-memory representation:
//!
//! 1. The page, block and segment bases.
//! 2. A window table of: the generator and the secrets of each level, then the Lagrange bases in
//!    the last 0, 1, ..., `page_bits` variables of a page.
//! 3. A comb table of the hiding base.

use std::{
    fs::File,
    io::{self, Write},
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use rand::{rand_core::UnwrapErr, rngs::SysRng};
use tallyhouse_curve::{
    Bases, CurveAffine, G1Affine, G1Projective, Msm, Scalars, normalize_points,
};
use tallyhouse_field::Scalar;
use tallyhouse_opening::{HIDING_INDEX, LEVELS, count_secrets, get_secret_range};
use tallyhouse_primitives::{Digest, Geometry, Level};

use crate::{
    Commitment, RowRun, VerifierKey,
    mapped::{MappedFile, view_as_bytes, view_as_points},
    msm::{CombTable, WindowTable, compute_parallel_msms},
    random_prefixes::PrefixPool,
    reference_string::{ReferenceString, Secrets, get_basis_range},
};

const FILE_HEADER: &[u8; 64] = b"tallyhouse prover key v1                                       \n";

/// A failure to create, store or load a [`ProverKey`].
#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    #[error("{0:?} is not supported")]
    UnsupportedGeometry(Geometry),
    #[error("cannot allocate the prover key: {0}")]
    Allocation(io::Error),
    #[error("cannot access {path}: {source}")]
    Io { path: PathBuf, source: io::Error },
    #[error("{path} is not a version 1 prover key file")]
    UnknownFormat { path: PathBuf },
    #[error("prover key {path} has {actual} bytes, expected {expected}")]
    WrongLength {
        path: PathBuf,
        expected: usize,
        actual: usize,
    },
    #[error(
        "prover key {path} is corrupt or from another network: digest {actual}, expected {expected}"
    )]
    WrongDigest {
        path: PathBuf,
        expected: Digest,
        actual: Digest,
    },
}

impl KeyError {
    pub(crate) fn check_geometry(geometry: Geometry) -> Result<(), Self> {
        geometry
            .is_supported()
            .then_some(())
            .ok_or(Self::UnsupportedGeometry(geometry))
    }
}

/// Commits to vectors and opens them. Cheap to clone.
#[derive(Debug, Clone)]
pub struct ProverKey {
    verifier_key: VerifierKey,
    file: Arc<MappedFile>,
    pub(crate) prefix_pool: Arc<PrefixPool>,
}

impl ProverKey {
    /// Generates a reference string from operating system randomness and erases its secrets.
    ///
    /// # Soundness
    ///
    /// Whoever controls this process could keep the secrets. Independent operators run the
    /// ceremony instead.
    pub fn generate(geometry: Geometry) -> Result<Self, KeyError> {
        KeyError::check_geometry(geometry)?;
        let secrets = Secrets::generate(geometry, &mut UnwrapErr(SysRng));
        Self::build_tables(&secrets.derive_reference_string())
    }

    pub(crate) fn build_tables(string: &ReferenceString) -> Result<Self, KeyError> {
        let geometry = string.geometry;
        let mut table_bases = Vec::new();
        for level in LEVELS {
            table_bases.push(G1Affine::generator());
            table_bases.extend(&string.g1_secrets[get_secret_range(geometry, level)]);
        }
        let mut lagrange_bases =
            vec![string.bases[get_basis_range(geometry, Level::Page)].to_vec()];
        for index in 0..usize::from(geometry.page_bits) {
            // Summing over the lowest variable removes it, since eq(tau, 0) + eq(tau, 1) = 1.
            let pairs = lagrange_bases[index].as_chunks().0.iter();
            let sums = pairs.map(|[even, odd]| G1Projective::from(even) + odd);
            lagrange_bases.push(normalize_points(&sums.collect::<Vec<_>>()));
        }
        table_bases.extend(lagrange_bases.into_iter().rev().flatten());
        let file = MappedFile::from_parts(&[
            FILE_HEADER,
            view_as_bytes(&string.bases),
            view_as_bytes(&WindowTable::build_points(&table_bases)),
            view_as_bytes(&CombTable::build_points(
                string.g1_secrets[HIDING_INDEX].into(),
            )),
        ])
        .map_err(KeyError::Allocation)?;
        Ok(Self {
            verifier_key: VerifierKey::new(
                string.geometry,
                hash_file(&file),
                string.g1_secrets[HIDING_INDEX],
                &string.bases,
                &string.g2_secrets,
            ),
            file: Arc::new(file),
            prefix_pool: Arc::default(),
        })
    }

    /// Writes the key to `path` atomically. The file is public and [`Self::load`] maps it.
    pub fn save(&self, path: &Path) -> Result<(), KeyError> {
        write_file_atomically(path, &[&self.file])
    }

    /// Maps the file at `path` and checks that it is the one that `verifier_key` pins.
    pub fn load(path: &Path, verifier_key: &VerifierKey) -> Result<Self, KeyError> {
        let file = map_file(path)?;
        let path = path.to_owned();
        if !file.starts_with(FILE_HEADER) {
            return Err(KeyError::UnknownFormat { path });
        }
        let point_count =
            get_window_table_range(verifier_key.geometry()).end + CombTable::POINT_COUNT;
        let expected = FILE_HEADER.len() + point_count * size_of::<G1Affine>();
        if file.len() != expected {
            return Err(KeyError::WrongLength {
                path,
                expected,
                actual: file.len(),
            });
        }
        let (expected, actual) = (verifier_key.prover_digest(), hash_file(&file));
        if actual != expected {
            return Err(KeyError::WrongDigest {
                path,
                expected,
                actual,
            });
        }
        Ok(Self {
            verifier_key: verifier_key.clone(),
            file: Arc::new(file),
            prefix_pool: Arc::default(),
        })
    }

    pub fn verifier_key(&self) -> &VerifierKey {
        &self.verifier_key
    }

    pub fn geometry(&self) -> Geometry {
        self.verifier_key.geometry()
    }

    /// Commits to `values` (an `IntSlice` or a `&[Scalar]`), zero-extended to a page.
    ///
    /// The commitment is hiding if `blinder` is uniform, secret and used once.
    ///
    /// # Panics
    ///
    /// If `values` is longer than a page.
    pub fn commit_page<'a>(&self, values: impl Into<Scalars<'a>>, blinder: Scalar) -> Commitment {
        self.commit_pages(&[(values.into(), blinder)])[0]
    }

    /// Applies [`Self::commit_page`] to each pair of values and blinder, faster than one by one.
    pub fn commit_pages(&self, pages: &[(Scalars<'_>, Scalar)]) -> Vec<Commitment> {
        let (vectors, blinders): (Vec<_>, Vec<_>) = pages.iter().copied().unzip();
        self.blind_points(self.commit_vectors(Level::Page, &vectors), &blinders)
    }

    /// Commits to each of `vectors` as a unit of `level`, without a blinder.
    pub(crate) fn commit_vectors(
        &self,
        level: Level,
        vectors: &[Scalars<'_>],
    ) -> Vec<G1Projective> {
        let (mut runs, mut msms) = (Vec::new(), Vec::new());
        for values in vectors {
            match *values {
                Scalars::Integers(values) => runs.push(RowRun {
                    level,
                    offset: 0,
                    values,
                }),
                Scalars::Field(values) => {
                    msms.push(Msm::new(self.get_bases(level, 0..values.len()), values));
                }
            }
        }
        let mut run_sums = self.commit_runs(&runs).into_iter();
        let mut field_sums = compute_parallel_msms(&msms).into_iter();
        let take_sum = |values: &Scalars<'_>| match values {
            Scalars::Integers(_) => run_sums.next().map(|sum| sum.0.into()),
            Scalars::Field(_) => field_sums.next(),
        };
        vectors.iter().filter_map(take_sum).collect()
    }

    /// Returns `points[i] + blinders[i] * H`.
    pub(crate) fn blind_points(
        &self,
        mut points: Vec<G1Projective>,
        blinders: &[Scalar],
    ) -> Vec<Commitment> {
        for (point, mask) in points.iter_mut().zip(self.compute_masks(blinders)) {
            *point += mask;
        }
        normalize_points(&points)
            .into_iter()
            .map(Into::into)
            .collect()
    }

    /// Returns `blinders[i] * H`.
    pub(crate) fn compute_masks(&self, blinders: &[Scalar]) -> Vec<G1Projective> {
        let points = &self.get_points()[get_window_table_range(self.geometry()).end..];
        CombTable::new(points).compute_multiples(blinders)
    }

    /// Returns the bases of `rows` in a unit of `level`.
    pub(crate) fn get_bases(&self, level: Level, rows: Range<usize>) -> Bases<'_> {
        let capacity = self.geometry().row_capacity(level);
        assert!(
            rows.end <= capacity,
            "rows {rows:?} exceed the {level:?} capacity {capacity}"
        );
        match level {
            Level::Page => self.get_lagrange_bases(self.geometry().page_bits.into(), rows),
            _ => self.get_points()[get_basis_range(self.geometry(), level)][rows].into(),
        }
    }

    /// Returns `rows` of the Lagrange basis in the last `variable_count` variables of a page.
    pub(crate) fn get_lagrange_bases(
        &self,
        variable_count: usize,
        rows: Range<usize>,
    ) -> Bases<'_> {
        let start = get_lagrange_offset(self.geometry(), variable_count);
        self.get_window_table()
            .get_bases(start + rows.start..start + rows.end)
    }

    /// Returns the generator followed by its multiples by the secrets of `level`.
    pub(crate) fn get_secret_bases(&self, level: Level) -> Bases<'_> {
        let secrets = get_secret_range(self.geometry(), level);
        let shift = level as usize;
        self.get_window_table()
            .get_bases(secrets.start - 1 + shift..secrets.end + shift)
    }

    fn get_window_table(&self) -> WindowTable<'_> {
        WindowTable::new(&self.get_points()[get_window_table_range(self.geometry())])
    }

    fn get_points(&self) -> &[G1Affine] {
        view_as_points(&self.file[FILE_HEADER.len()..])
            .expect("the mapping is aligned and its length is checked")
    }
}

/// Returns the index among the window table's bases of the basis in `variable_count` variables.
fn get_lagrange_offset(geometry: Geometry, variable_count: usize) -> usize {
    let secret_base_count = count_secrets(geometry) - 1 + LEVELS.len();
    secret_base_count + (1 << variable_count) - 1
}

fn get_window_table_range(geometry: Geometry) -> Range<usize> {
    let start = get_basis_range(geometry, Level::Segment).end;
    let base_count = get_lagrange_offset(geometry, usize::from(geometry.page_bits) + 1);
    start..start + WindowTable::count_points(base_count)
}

fn hash_file(bytes: &[u8]) -> Digest {
    Digest::hash_bytes("tallyhouse/prover-key/v1", bytes)
}

pub(crate) fn map_file(path: &Path) -> Result<MappedFile, KeyError> {
    let mapping = File::open(path).and_then(|file| MappedFile::open(&file));
    mapping.map_err(|source| KeyError::Io {
        path: path.to_owned(),
        source,
    })
}

/// Replaces `path` by a rename, which leaves existing mappings of it intact.
pub(crate) fn write_file_atomically(path: &Path, parts: &[&[u8]]) -> Result<(), KeyError> {
    let write_parts = || {
        let path = std::path::absolute(path)?;
        let directory = path.parent().unwrap_or(&path);
        // `File::create_new` applies the umask, whereas the default mode is private to the user.
        let mut file =
            tempfile::Builder::new().make_in(directory, |path| File::create_new(path))?;
        parts.iter().try_for_each(|part| file.write_all(part))?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        File::open(directory)?.sync_all()
    };
    write_parts().map_err(|source| KeyError::Io {
        path: path.to_owned(),
        source,
    })
}
