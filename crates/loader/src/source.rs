//! Opening of files and streams, and recognition of their format.

use std::{
    fs::File,
    io::{self, Cursor, Read, Seek},
    os::fd::AsFd,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::read::MultiGzDecoder;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use tallyhouse_schema::{RowBatch, TableSchema};

use crate::{
    Batches, Format, InputError, ReadOptions,
    blocks::{Block, BlockReader},
    columnar::ArrowConverter,
    delimited::CsvParser,
    json_lines::JsonParser,
    pipeline::{ParsedRows, Task, TaskReader},
};

const GZIP_SIGNATURE: &[u8] = b"\x1f\x8b";
const PARQUET_SIGNATURE: &[u8] = b"PAR1";
const ZIP_SIGNATURE: &[u8] = b"PK\x03\x04";
/// On Linux, each opening of it has its own position.
const STANDARD_INPUT_PATH: &str = "/dev/stdin";
const PARQUET_BATCH_ROWS: usize = 16_384;
const MAX_LEADING_BLANK_BYTES: usize = 4_096;

/// A file, or a stream such as a pipe, which can be read only once.
#[derive(Debug, Clone)]
pub struct Source {
    /// `None` is standard input.
    path: Option<PathBuf>,
    /// `None` for a stream.
    byte_count: Option<u64>,
}

pub(crate) enum Content {
    Csv(BlockReader),
    JsonLines(BlockReader),
    Parquet(Box<ParquetRecordBatchReaderBuilder<File>>),
}

struct CountingReader(Box<dyn Read + Send>, Arc<AtomicU64>);

impl Read for CountingReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.0.read(buffer)?;
        self.1.fetch_add(length as u64, Ordering::Relaxed);
        Ok(length)
    }
}

/// Returns the rows of the file at `path`, in any supported format.
pub fn read_file(
    path: &Path,
    schema: &TableSchema,
    options: &ReadOptions,
) -> Result<Batches, InputError> {
    Ok(Source::from_path(path)?.read_batches(schema, options, |rows| rows))
}

/// Returns the first bytes of `input`, which remain to be read.
fn peek_signature(input: &mut Box<dyn Read + Send>) -> io::Result<Vec<u8>> {
    let mut signature = Vec::new();
    input
        .by_ref()
        .take(PARQUET_SIGNATURE.len() as u64)
        .read_to_end(&mut signature)?;
    let rest = std::mem::replace(input, Box::new(io::empty()));
    *input = Box::new(Cursor::new(signature.clone()).chain(rest));
    Ok(signature)
}

fn starts_with_object(reader: &mut BlockReader) -> Result<bool, InputError> {
    let mut offset = 0;
    while offset < MAX_LEADING_BLANK_BYTES
        && let Some(line) = reader.peek_line(offset)?
    {
        match line.trim_ascii() {
            [] => offset += line.len(),
            [b'['] | [b'[', b'{', ..] => {
                return Err(InputError::new(
                    "the input is a JSON array, expected one object per line",
                ));
            }
            text => return Ok(text.starts_with(b"{")),
        }
    }
    Ok(false)
}

impl Source {
    /// The path `-` is standard input. Redirected from the start of a file, it is that file.
    pub fn from_path(path: &Path) -> Result<Self, InputError> {
        if path == Path::new("-") {
            let mut input = File::from(io::stdin().as_fd().try_clone_to_owned()?);
            if input.metadata()?.is_file() && input.stream_position()? == 0 {
                return Self::from_path(Path::new(STANDARD_INPUT_PATH));
            }
            return Ok(Self {
                path: None,
                byte_count: None,
            });
        }
        let metadata = path.metadata()?;
        if metadata.is_dir() {
            return Err(InputError::new("the path is a directory, expected a file"));
        }
        Ok(Self {
            path: Some(path.to_owned()),
            byte_count: metadata.is_file().then_some(metadata.len()),
        })
    }

    pub fn is_stream(&self) -> bool {
        self.byte_count.is_none()
    }

    /// Copies the rest of the input to `file`.
    pub fn copy_to(&self, file: &mut File) -> io::Result<u64> {
        io::copy(&mut self.open_bytes()?, file)
    }

    fn open_bytes(&self) -> io::Result<Box<dyn Read + Send>> {
        Ok(match &self.path {
            Some(path) => Box::new(File::open(path)?),
            None => Box::new(io::stdin()),
        })
    }

    /// Opens the input, and counts the bytes that are read from it in `position`.
    pub(crate) fn open_content(
        &self,
        options: &ReadOptions,
        position: Arc<AtomicU64>,
    ) -> Result<Content, InputError> {
        let mut input: Box<dyn Read + Send> =
            Box::new(CountingReader(self.open_bytes()?, position));
        let is_compressed = peek_signature(&mut input)?.starts_with(GZIP_SIGNATURE);
        if is_compressed {
            input = Box::new(MultiGzDecoder::new(input));
        }
        let signature = peek_signature(&mut input)?;
        if signature == ZIP_SIGNATURE {
            return Err(InputError::new(
                "the input is a ZIP archive or a workbook; extract it, or save it as CSV",
            ));
        }
        if options
            .format
            .map_or(signature == PARQUET_SIGNATURE, |format| {
                format == Format::Parquet
            })
        {
            let file = match self
                .path
                .as_ref()
                .filter(|_| !is_compressed && !self.is_stream())
            {
                Some(path) => File::open(path)?,
                None => {
                    let mut file = tempfile::tempfile()?;
                    io::copy(&mut input, &mut file)?;
                    file.rewind()?;
                    file
                }
            };
            return Ok(Content::Parquet(Box::new(
                ParquetRecordBatchReaderBuilder::try_new(file).map_err(InputError::new)?,
            )));
        }
        // Without a decoder for UTF-8, invalid bytes are reported instead of replaced.
        let encoding = options
            .encoding
            .filter(|encoding| *encoding != encoding_rs::UTF_8);
        let text = DecodeReaderBytesBuilder::new()
            .encoding(encoding)
            .utf8_passthru(true)
            .strip_bom(true)
            .build(input);
        let mut reader = BlockReader::new(Box::new(text), self.is_stream());
        Ok(match options.format {
            Some(Format::JsonLines) => Content::JsonLines(reader),
            None if starts_with_object(&mut reader)? => Content::JsonLines(reader),
            _ => Content::Csv(reader),
        })
    }

    /// Starts to read rows of `schema`, and applies `map` to each batch on all cores.
    pub fn read_batches<T: Send + 'static>(
        &self,
        schema: &TableSchema,
        options: &ReadOptions,
        map: impl Fn(RowBatch) -> T + Send + Sync + 'static,
    ) -> Batches<T> {
        let (source, schema, options) = (self.clone(), schema.clone(), options.clone());
        Batches::start(move || source.open_tasks(&schema, &options), map)
    }

    fn open_tasks(
        &self,
        schema: &TableSchema,
        options: &ReadOptions,
    ) -> Result<TaskReader, InputError> {
        let (position, byte_count) = (Arc::new(AtomicU64::new(0)), self.byte_count);
        let content = self.open_content(options, position.clone())?;
        let get_progress = move || {
            byte_count.map_or(0.0, |count| {
                position.load(Ordering::Relaxed) as f64 / count as f64
            })
        };
        Ok(match content {
            Content::Csv(mut reader) => match CsvParser::open(&mut reader, schema, options)? {
                Some(parser) => read_text_tasks(
                    reader,
                    Some(parser.delimiter),
                    move |block| parser.parse_block(block),
                    get_progress,
                ),
                None => Box::new(|| Ok(None)),
            },
            Content::JsonLines(reader) => {
                let parser = JsonParser::new(schema, options);
                read_text_tasks(
                    reader,
                    None,
                    move |block| parser.parse_block(block),
                    get_progress,
                )
            }
            Content::Parquet(builder) => read_parquet_tasks(*builder, schema, options)?,
        })
    }
}

fn read_text_tasks(
    mut reader: BlockReader,
    delimiter: Option<u8>,
    parse_block: impl Fn(&Block) -> ParsedRows + Send + Sync + 'static,
    get_progress: impl Fn() -> f64 + 'static,
) -> TaskReader {
    let parse_block = Arc::new(parse_block);
    Box::new(move || {
        let parse_block = parse_block.clone();
        let build_task = |block| Task {
            parse: Box::new(move || parse_block(&block)),
            progress: get_progress(),
        };
        Ok(reader.read_block(delimiter)?.map(build_task))
    })
}

fn read_parquet_tasks(
    builder: ParquetRecordBatchReaderBuilder<File>,
    schema: &TableSchema,
    options: &ReadOptions,
) -> Result<TaskReader, InputError> {
    let converter = Arc::new(ArrowConverter::new(builder.schema(), schema, options)?);
    let total_row_count = builder.metadata().file_metadata().num_rows();
    let mut reader = builder
        .with_batch_size(PARQUET_BATCH_ROWS)
        .build()
        .map_err(InputError::new)?;
    let mut row_count = 0;
    Ok(Box::new(move || {
        let (converter, first_row) = (converter.clone(), row_count);
        let Some(batch) = reader
            .next()
            .transpose()
            .map_err(|error| InputError::new(error).at_row(first_row + 1))?
        else {
            return Ok(None);
        };
        row_count += batch.num_rows() as u64;
        Ok(Some(Task {
            parse: Box::new(move || {
                ParsedRows::from_result(converter.convert_batch(&batch, first_row))
            }),
            progress: row_count as f64 / total_row_count as f64,
        }))
    }))
}
