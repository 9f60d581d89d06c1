//! Cuts text into blocks of whole records, which can be parsed independently.

use std::io::{ErrorKind, Read};

use memchr::{memchr, memchr_iter, memrchr};

use crate::InputError;

const BLOCK_BYTES: usize = 512 << 10;
const MAX_RECORD_BYTES: usize = 20 << 20;

/// Whole records.
pub(crate) struct Block {
    pub bytes: Vec<u8>,
    pub first_line: u64,
}

pub(crate) struct BlockReader {
    input: Box<dyn Read + Send>,
    /// Returns records as soon as they arrive, instead of filling a block.
    is_stream: bool,
    /// Read, but not yet returned.
    pending: Block,
    is_at_end: bool,
}

fn count_lines(bytes: &[u8]) -> u64 {
    let lone_returns =
        memchr_iter(b'\r', bytes).filter(|index| bytes.get(index + 1) != Some(&b'\n'));
    (memchr_iter(b'\n', bytes).count() + lone_returns.count()) as u64
}

impl Block {
    /// Returns the line of the first byte from `offset` on that is not a line break.
    pub fn find_line(&self, offset: usize) -> u64 {
        let break_length = self.bytes[offset..]
            .iter()
            .take_while(|byte| b"\r\n".contains(byte))
            .count();
        self.first_line + count_lines(&self.bytes[..offset + break_length])
    }

    /// Returns the text of the lines before the first invalid byte, and the error if there is one.
    pub fn decode_text(&self) -> (&str, Option<InputError>) {
        match str::from_utf8(&self.bytes) {
            Ok(text) => (text, None),
            Err(error) => {
                let cause =
                    "the text is not UTF-8; name its encoding, as in --encoding windows-1252";
                let end = find_last_line_end(&self.bytes[..=error.valid_up_to()]).unwrap_or(0);
                let text = str::from_utf8(&self.bytes[..end]).unwrap_or_default();
                (
                    text,
                    Some(InputError::new(cause).at_line(self.find_line(error.valid_up_to()))),
                )
            }
        }
    }
}

/// A carriage return at the very end may be half of a line break, so it does not count.
fn find_last_line_end(bytes: &[u8]) -> Option<usize> {
    let index = memrchr(b'\n', bytes).or_else(|| memrchr(b'\r', bytes.split_last()?.1))?;
    Some(index + 1)
}

/// Where the last complete record ends, and the position of a quote that is not properly closed.
#[derive(Default)]
struct Boundary {
    end: usize,
    open_quote: Option<usize>,
    is_malformed: bool,
}

/// `delimiter` is `None` if the format has no quoted line breaks.
fn find_boundary(bytes: &[u8], delimiter: Option<u8>) -> Boundary {
    let is_separator = |byte: u8| Some(byte) == delimiter || byte == b'\n' || byte == b'\r';
    let find_quote = |start: usize| Some(start + memchr(b'"', &bytes[start..])?);
    let (mut boundary, mut start) = (Boundary::default(), 0);
    loop {
        let quote = delimiter.and_then(|_| find_quote(start));
        let unquoted = &bytes[start..quote.map_or(bytes.len(), |quote| quote + 1)];
        boundary.end = find_last_line_end(unquoted).map_or(boundary.end, |end| start + end);
        let Some(quote) = quote else { return boundary };
        start = quote + 1;
        // A quote inside an unquoted field is an ordinary character.
        let mut is_quoted = quote == 0 || is_separator(bytes[quote - 1]);
        while is_quoted {
            match find_quote(start).map(|index| (index, bytes.get(index + 1).copied())) {
                Some((index, Some(b'"'))) => start = index + 2,
                Some((index, Some(next))) if is_separator(next) => {
                    (start, is_quoted) = (index + 1, false)
                }
                found => {
                    let is_malformed = found.is_some_and(|(_, next)| next.is_some());
                    return Boundary {
                        open_quote: Some(quote),
                        is_malformed,
                        ..boundary
                    };
                }
            }
        }
    }
}

impl BlockReader {
    pub fn new(input: Box<dyn Read + Send>, is_stream: bool) -> Self {
        Self {
            input,
            is_stream,
            pending: Block {
                bytes: Vec::new(),
                first_line: 1,
            },
            is_at_end: false,
        }
    }

    /// Reads more input. The input always ends in a line break.
    fn fill_buffer(&mut self) -> Result<(), InputError> {
        let bytes = &mut self.pending.bytes;
        if bytes.len() > MAX_RECORD_BYTES {
            let cause = format!(
                "the record is longer than {MAX_RECORD_BYTES} bytes; is a closing quote missing?"
            );
            return Err(InputError::new(cause).at_line(self.pending.first_line));
        }
        let start = bytes.len();
        let result = if self.is_stream {
            bytes.resize(start + BLOCK_BYTES / 8, 0);
            let result = self.input.read(&mut bytes[start..]);
            bytes.truncate(start + result.as_ref().map_or(0, |length| *length));
            result
        } else {
            bytes.reserve(BLOCK_BYTES);
            self.input
                .by_ref()
                .take(BLOCK_BYTES as u64)
                .read_to_end(bytes)
        };
        match result {
            Ok(0) => {
                self.is_at_end = true;
                bytes.push(b'\n');
            }
            Err(error) if error.kind() != ErrorKind::Interrupted => {
                return Err(
                    InputError::new(error).at_line(self.pending.first_line + count_lines(bytes))
                );
            }
            _ => {}
        }
        Ok(())
    }

    /// Removes and returns the first `length` pending bytes.
    pub fn take_block(&mut self, length: usize) -> Block {
        let bytes = self.pending.bytes.split_off(length);
        let first_line = self.pending.first_line + count_lines(&self.pending.bytes);
        std::mem::replace(&mut self.pending, Block { bytes, first_line })
    }

    /// Returns the line at `offset` of the pending bytes, with its line break, and consumes nothing.
    pub fn peek_line(&mut self, offset: usize) -> Result<Option<&[u8]>, InputError> {
        loop {
            let rest = &self.pending.bytes[offset..];
            let length =
                memchr::memchr2(b'\n', b'\r', rest).and_then(|index| match rest[index..] {
                    [b'\r'] => None,
                    [b'\r', b'\n', ..] => Some(index + 2),
                    _ => Some(index + 1),
                });
            match length {
                Some(length) => return Ok(Some(&self.pending.bytes[offset..offset + length])),
                None if self.is_at_end => return Ok(None),
                None => self.fill_buffer()?,
            }
        }
    }

    /// Returns the next records. With a `delimiter`, fields may be quoted as in RFC 4180.
    pub fn read_block(&mut self, delimiter: Option<u8>) -> Result<Option<Block>, InputError> {
        loop {
            let boundary = find_boundary(&self.pending.bytes, delimiter);
            if boundary.end > 0 {
                return Ok(Some(self.take_block(boundary.end)));
            }
            if let Some(quote) = boundary
                .open_quote
                .filter(|_| boundary.is_malformed || self.is_at_end)
            {
                let cause = match boundary.is_malformed {
                    true => {
                        "text follows the closing quote of a field; a quote inside a quoted field is written twice"
                    }
                    false => "a quoted field has no closing quote",
                };
                return Err(InputError::new(cause).at_line(self.pending.find_line(quote)));
            }
            if self.is_at_end {
                return Ok(None);
            }
            self.fill_buffer()?;
        }
    }
}
