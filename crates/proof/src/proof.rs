//! The proof and the start of its transcript.

use serde::{Deserialize, Serialize};
use tallyhouse_field::Scalar;
use tallyhouse_opening::{Commitment, OpeningProof, VerifierKey};

use crate::{Program, transcript::Transcript};

/// A zero-knowledge proof that a [`Program`] holds. Its size depends on the program only.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    pub version: FormatVersion,
    pub messages: Messages,
    pub opening: OpeningProof,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum FormatVersion {
    V1,
}

/// The prover's messages of each type, in the order in which they are sent.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Messages {
    #[serde(with = "scalar_bytes")]
    pub scalars: Vec<Scalar>,
    pub commitments: Vec<Commitment>,
}

/// Starts the transcript with the whole statement.
pub fn start_transcript(
    key: &VerifierKey,
    context: &[u8],
    program: &Program,
    inputs: &[Commitment],
) -> Transcript {
    Transcript::new(&(
        key.compute_digest(),
        context,
        program.compute_digest(),
        inputs,
    ))
}

/// Encodes scalars as one byte string, 32 canonical bytes each.
pub mod scalar_bytes {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};
    use tallyhouse_field::{Scalar, ScalarExt};

    pub fn serialize<S: Serializer>(scalars: &[Scalar], serializer: S) -> Result<S::Ok, S::Error> {
        let encodings = Vec::from_iter(scalars.iter().map(Scalar::to_bytes_le));
        serializer.serialize_bytes(encodings.as_flattened())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<Scalar>, D::Error> {
        let bytes = serde_bytes::ByteBuf::deserialize(input)?;
        let (chunks, remainder) = bytes.as_chunks();
        // Proofs are cached, so they get no spare capacity.
        let mut scalars = Vec::with_capacity(chunks.len());
        scalars.extend(chunks.iter().map_while(Scalar::from_canonical_bytes));
        match scalars.len() == chunks.len() && remainder.is_empty() {
            true => Ok(scalars),
            false => Err(D::Error::custom("expected canonical 32-byte scalars")),
        }
    }
}
