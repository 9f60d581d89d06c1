//! The part of the reference string that verifiers need.

use std::{fmt, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use serde_bytes::{ByteArray, ByteBuf};
use tallyhouse_curve::{
    CompressedPoint, CurveAffine, G1Affine, G2Affine, PointCache, PreparedPairings,
};
use tallyhouse_primitives::{Digest, Geometry, codec};

use crate::count_secrets;

/// The most values that [`BatchVerifier::add_equality`](crate::BatchVerifier::add_equality) takes.
pub const MAX_PUBLIC_VALUE_COUNT: usize = 64;

const FORMAT_VERSION: u8 = 1;

/// Verifies openings and pins the prover key. Cheap to clone.
///
/// Serializes as one byte string, in hexadecimal for human-readable formats.
///
/// # Soundness
///
/// Decoding checks the shape but not the subgroups: take the key from a trusted genesis.
#[derive(Clone)]
pub struct VerifierKey {
    pub(crate) fields: Arc<KeyFields>,
    /// The secrets, then the generator.
    pub(crate) pairings: Arc<PreparedPairings>,
    /// Answers share the commitments of a table's units and views.
    pub(crate) point_cache: Arc<PointCache>,
}

impl PartialEq for VerifierKey {
    fn eq(&self, other: &Self) -> bool {
        self.fields == other.fields
    }
}

impl Eq for VerifierKey {}

#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeyFields {
    version: u8,
    geometry: Geometry,
    /// The digest of the points in the prover key file.
    pub prover_digest: Digest,
    pub hiding_base: CompressedPoint,
    /// The first [`MAX_PUBLIC_VALUE_COUNT`] points of the page basis.
    pub public_basis: Vec<CompressedPoint>,
    /// Uncompressed, because square roots in G2 would dominate the load time.
    g2_secrets: Vec<ByteArray<192>>,
}

impl VerifierKey {
    /// Takes the points of a reference string of a supported `geometry`.
    pub fn new(
        geometry: Geometry,
        prover_digest: Digest,
        hiding_base: G1Affine,
        page_basis: &[G1Affine],
        g2_secrets: &[G2Affine],
    ) -> Self {
        let public_basis = page_basis.iter().take(MAX_PUBLIC_VALUE_COUNT);
        let fields = KeyFields {
            version: FORMAT_VERSION,
            geometry,
            prover_digest,
            hiding_base: hiding_base.into(),
            public_basis: public_basis.map(|point| (*point).into()).collect(),
            g2_secrets: g2_secrets
                .iter()
                .map(|point| point.to_uncompressed().into())
                .collect(),
        };
        Self::from_parts(fields, g2_secrets.to_vec())
    }

    fn from_parts(fields: KeyFields, mut g2_points: Vec<G2Affine>) -> Self {
        g2_points.push(G2Affine::generator());
        Self {
            fields: Arc::new(fields),
            pairings: Arc::new(PreparedPairings::new(g2_points)),
            point_cache: Arc::default(),
        }
    }

    /// Returns the geometry, which is always supported.
    pub fn geometry(&self) -> Geometry {
        self.fields.geometry
    }

    /// Returns the digest of the points in the prover key file.
    pub fn prover_digest(&self) -> Digest {
        self.fields.prover_digest
    }

    /// Returns the pairings with each secret, and then with the generator.
    pub fn pairings(&self) -> &PreparedPairings {
        &self.pairings
    }

    /// Returns a digest that identifies the whole reference string.
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value("tallyhouse/verifier-key/v1", &self.fields)
    }

    fn decode_bytes(bytes: &[u8]) -> Result<Self, String> {
        let fields: KeyFields = codec::decode(bytes).map_err(|error| error.to_string())?;
        if fields.version != FORMAT_VERSION {
            return Err(format!(
                "version is {}, expected {FORMAT_VERSION}",
                fields.version
            ));
        }
        if !fields.geometry.is_supported() {
            return Err(format!("{:?} is not supported", fields.geometry));
        }
        let expected = (MAX_PUBLIC_VALUE_COUNT, count_secrets(fields.geometry));
        let actual = (fields.public_basis.len(), fields.g2_secrets.len());
        if actual != expected {
            return Err(format!(
                "G1 and G2 point counts are {actual:?}, expected {expected:?}"
            ));
        }
        let decode_point = |(index, bytes): (usize, &ByteArray<192>)| {
            Option::<G2Affine>::from(G2Affine::from_uncompressed_unchecked(bytes))
                .ok_or_else(|| format!("G2 point {index} is not on the curve"))
        };
        let g2_secrets =
            (fields.g2_secrets.iter().enumerate().map(decode_point)).collect::<Result<_, _>>()?;
        Ok(Self::from_parts(fields, g2_secrets))
    }
}

impl Serialize for VerifierKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let bytes = codec::encode(&self.fields);
        if serializer.is_human_readable() {
            hex::serialize(bytes, serializer)
        } else {
            serializer.serialize_bytes(&bytes)
        }
    }
}

impl<'de> Deserialize<'de> for VerifierKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes: Vec<u8> = if deserializer.is_human_readable() {
            hex::deserialize(deserializer)?
        } else {
            ByteBuf::deserialize(deserializer)?.into_vec()
        };
        Self::decode_bytes(&bytes)
            .map_err(|reason| D::Error::custom(format!("invalid verifier key: {reason}")))
    }
}

impl fmt::Debug for VerifierKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "VerifierKey({:?}, {:?})",
            self.geometry(),
            self.compute_digest()
        )
    }
}
