//! The proof and the start of its transcript.

use serde::{Deserialize, Serialize};
use tallyhouse_commit::{Commitment, OpeningProof, VerifierKey};
use tallyhouse_field::Scalar;

use crate::{Program, transcript::Transcript};

/// A zero-knowledge proof that a [`Program`] holds. Its size depends on the program only.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    pub(crate) version: FormatVersion,
    pub(crate) messages: Messages,
    pub(crate) opening: OpeningProof,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum FormatVersion {
    V1,
}

/// The prover's messages of each type, in the order in which they are sent.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Messages {
    #[serde(with = "scalar_bytes")]
    pub scalars: Vec<Scalar>,
    pub commitments: Vec<Commitment>,
}

/// Starts the transcript with the whole statement.
pub(crate) fn start_transcript(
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
mod scalar_bytes {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};
    use tallyhouse_field::{Scalar, ScalarExt};

    pub fn serialize<S: Serializer>(scalars: &[Scalar], serializer: S) -> Result<S::Ok, S::Error> {
        let bytes: Vec<u8> = scalars.iter().flat_map(Scalar::to_bytes_le).collect();
        serializer.serialize_bytes(&bytes)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<Scalar>, D::Error> {
        let bytes = serde_bytes::ByteBuf::deserialize(input)?;
        let (chunks, remainder) = bytes.as_chunks();
        let scalars: Option<_> = chunks.iter().map(Scalar::from_canonical_bytes).collect();
        (scalars.filter(|_| remainder.is_empty()))
            .ok_or_else(|| D::Error::custom("expected canonical 32-byte scalars"))
    }
}
