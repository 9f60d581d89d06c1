//! Decoding of consecutive values from an input that need not fit in memory.

use std::io::{self, Read, Seek, SeekFrom};

use postcard::DeserializerError;
use serde::de::DeserializeOwned;

use super::{
    DecodeError,
    meter::{Meter, Source},
};

const MIN_READ_BYTES: usize = 256 << 10;
/// The limits on one value. The input as a whole has none.
const MAX_VALUE_ENCODED_BYTES: usize = 256 << 20;
const MAX_VALUE_HEAP_BYTES: usize = 1 << 30;
/// The length of an extension's marker, for which the decoder looks ahead.
const LOOKAHEAD_BYTES: usize = 2;

/// Reads concatenated encodings. A sequence or a map is a `u64` length followed by its elements.
pub struct StreamDecoder<R> {
    reader: R,
    buffer: Vec<u8>,
    /// The index of the first byte of `buffer` that has not been decoded.
    offset: usize,
}

impl<R: Read + Seek> StreamDecoder<R> {
    pub fn new(reader: R) -> Self {
        Self {
            reader,
            buffer: Vec::new(),
            offset: 0,
        }
    }

    /// Decodes the next value. Malformed input fails with [`io::ErrorKind::InvalidData`].
    pub fn decode_value<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        loop {
            let bytes = self.buffer.get(self.offset..).unwrap_or_default();
            let meter = Meter {
                heap_bytes: 0.into(),
                max_heap_bytes: MAX_VALUE_HEAP_BYTES,
                bytes,
                offset: 0.into(),
                absent_extension: None.into(),
            };
            let mut source = postcard::Deserializer::from_flavor(Source(&meter));
            let result = T::deserialize(meter.wrap(&mut source, size_of::<T>()));
            let byte_count = meter.offset.get();
            let needs_input = byte_count + LOOKAHEAD_BYTES > bytes.len()
                || matches!(
                    result,
                    Err(DeserializerError::Decode(postcard::DecodeError::Pop(_)))
                );
            if needs_input && bytes.len() < MAX_VALUE_ENCODED_BYTES && self.fill_buffer()? > 0 {
                continue;
            }
            self.offset += byte_count;
            return result.map_err(|error| {
                let (type_name, reason) = (std::any::type_name::<T>(), error.to_string());
                io::Error::new(
                    io::ErrorKind::InvalidData,
                    DecodeError { type_name, reason },
                )
            });
        }
    }

    /// Returns whether the whole input has been decoded.
    pub fn is_at_end(&mut self) -> io::Result<bool> {
        Ok(self.offset == self.buffer.len() && self.fill_buffer()? == 0)
    }

    /// Returns the offset of the next value in the input.
    pub fn get_position(&mut self) -> io::Result<u64> {
        Ok(self.reader.stream_position()? - (self.buffer.len() - self.offset) as u64)
    }

    /// Continues at a result of [`Self::get_position`].
    pub fn set_position(&mut self, position: u64) -> io::Result<()> {
        self.buffer.clear();
        self.offset = 0;
        self.reader.seek(SeekFrom::Start(position)).map(drop)
    }

    /// At least doubles the undecoded bytes, unless the input ends. Returns the number added.
    fn fill_buffer(&mut self) -> io::Result<usize> {
        #[expect(clippy::disallowed_methods, reason = "offset is at most the length")]
        self.buffer.drain(..std::mem::take(&mut self.offset));
        let byte_count = self.buffer.len().max(MIN_READ_BYTES) as u64;
        self.reader
            .by_ref()
            .take(byte_count)
            .read_to_end(&mut self.buffer)
    }
}

#[cfg(test)]
mod tests {
    use serde::{Deserialize, Serialize};

    use super::*;
    use crate::codec::{Extension, encode};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Message {
        text: String,
        #[serde(with = "Extension::<2>")]
        count: u64,
    }

    #[test]
    fn values_and_extension_markers_may_span_reads() {
        for text_bytes in (MIN_READ_BYTES - 8..MIN_READ_BYTES + 2).chain([5 * MIN_READ_BYTES]) {
            let expected = [(text_bytes, 7), (1, 0), (0, 300)].map(|(length, count)| Message {
                text: "x".repeat(length),
                count,
            });
            let mut decoder = StreamDecoder::new(io::Cursor::new(encode(&expected)));
            for message in &expected {
                let position = decoder.get_position().unwrap();
                assert!(!decoder.is_at_end().unwrap());
                assert_eq!(&decoder.decode_value::<Message>().unwrap(), message);
                decoder.set_position(position).unwrap();
                assert_eq!(&decoder.decode_value::<Message>().unwrap(), message);
            }
            assert!(decoder.is_at_end().unwrap());
            let error = decoder.decode_value::<Message>().unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::InvalidData);
        }
    }
}
