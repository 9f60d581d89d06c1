//! Opening of files and streams, and recognition of their format.

use std::{
    cmp,
    fs::File,
    io::{self, Cursor, Read, Seek},
    os::fd::{AsFd, AsRawFd},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use encoding_rs::Encoding;
use flate2::read::MultiGzDecoder;
use tallyhouse_schema::{RowBatch, TableSchema};

use crate::{
    Batches, Format, InputError, ReadOptions,
    csv::{parser::CsvParser, records::Dialect},
    dataset::partitions::{PartitionKey, build_parsers, list_partition_keys},
    json_lines::{JsonParser, is_complete_json},
    parquet::file::ParquetFile,
    pipeline::{ParsedRows, Task, TaskReader, get_max_task_rows},
    text::{
        blocks::{Block, BlockReader},
        decoder::decode_input,
    },
};

const GZIP_SIGNATURE: &[u8] = b"\x1f\x8b";
const PARQUET_SIGNATURE: &[u8] = b"PAR1";
/// The first bytes of formats that would otherwise be taken for CSV.
const UNSUPPORTED_FORMATS: [(&[u8], &str); 9] = [
    (
        b"PK\x03\x04",
        "a ZIP archive or a workbook; extract it, or save it as CSV",
    ),
    (b"\xd0\xcf\x11\xe0", "an Excel workbook; save it as CSV"),
    (
        b"\x28\xb5\x2f\xfd",
        "compressed with Zstandard; decompress it",
    ),
    (b"\xfd7zX", "compressed with xz; decompress it"),
    (b"BZh9", "compressed with bzip2; decompress it"),
    (b"\x04\x22\x4d\x18", "compressed with LZ4; decompress it"),
    (b"7z\xbc\xaf", "a 7-Zip archive; extract it"),
    (b"Obj\x01", "an Avro file; convert it to Parquet"),
    (
        b"%PDF",
        "a PDF document, expected CSV, JSON Lines or Parquet",
    ),
];
/// The bytes of a file, which may be compressed, for each thread that parses it.
const MIN_THREAD_BYTES: u64 = 16 << 10;
/// On Linux, each opening of it has its own position.
const STANDARD_INPUT_PATH: &str = "/dev/stdin";

/// A file, or a stream such as a pipe, which can be read only once.
#[derive(Debug, Clone)]
pub struct Source {
    /// `None` is standard input.
    pub path: Option<PathBuf>,
    /// `None` for a stream.
    pub byte_count: Option<u64>,
    /// Whether the input ends after `byte_count`, even if the file is longer.
    is_prefix: bool,
    pub partition_keys: Vec<PartitionKey>,
}

pub(crate) enum Content {
    Csv(BlockReader),
    JsonLines(BlockReader),
    Parquet(ParquetFile),
}

/// What the rows are read for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Pass {
    /// The column types are not known yet, so the checks that depend on them are left out.
    Inference,
    Load,
    /// Like `Load`, but reading continues after an invalid row, which the caller may skip.
    Resume,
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

fn detect_text_format(
    reader: &mut BlockReader,
    options: &ReadOptions,
) -> Result<Format, InputError> {
    if options.header_line.is_some() {
        return Ok(Format::Csv);
    }
    // Without a header, a leading blank line may be a row.
    if options.is_headerless
        && reader
            .peek_line(0)?
            .is_some_and(|line| line.trim_ascii().is_empty())
    {
        return Ok(Format::Csv);
    }
    reader.skip_lines(|_, line| line.trim_ascii().is_empty())?;
    let line = reader.peek_line(0)?.unwrap_or_default();
    let line_length = line.len();
    let tokens = line.iter().filter(|byte| !byte.is_ascii_whitespace());
    match &Vec::from_iter(tokens.take(5).map(u8::to_ascii_lowercase))[..] {
        [b'['] | [b'[', b'{' | b'[' | b']' | b'"' | b'0'..=b'9', ..] => Err(InputError::new(
            "the input is a JSON array, expected one object per line; use --format csv if it is CSV",
        )),
        b"<?xml" | b"<!doc" | b"<html" | b"<tabl" => Err(InputError::new(
            "the input is XML or HTML, expected CSV, JSON Lines or Parquet",
        )),
        [b'{', ..] if !options.is_headerless && options.delimiter.is_none() => {
            Ok(Format::JsonLines)
        }
        [b'{', b'"', ..] => Ok(Format::JsonLines),
        [b'#' | b'/' | b'`', ..]
            if reader
                .peek_line(line_length)?
                .is_some_and(|next| next.starts_with(b"{\"")) =>
        {
            Err(InputError::new(
                "the input is JSON Lines below a comment; remove the comment, or use --format csv if it is CSV",
            ))
        }
        _ => Ok(Format::Csv),
    }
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
                is_prefix: false,
                partition_keys: Vec::new(),
            });
        }
        let metadata = path.metadata()?;
        if metadata.is_dir() {
            return Err(InputError::new("the path is a directory, expected a file"));
        }
        Ok(Self {
            path: Some(path.to_owned()),
            byte_count: metadata.is_file().then_some(metadata.len()),
            is_prefix: false,
            partition_keys: Vec::new(),
        })
    }

    /// Makes each directory such as `port=NLRTM` above the file a column of its rows. If `options`
    /// skip extra columns, each key identifies the file, whatever its siblings.
    pub fn read_partition_keys(&mut self, options: &ReadOptions) -> Result<(), InputError> {
        if let Some(path) = &self.path {
            self.partition_keys = list_partition_keys(path)?;
        }
        for key in &mut self.partition_keys {
            key.is_in_load_id |= options.ignores_extra_columns;
        }
        Ok(())
    }

    pub fn is_stream(&self) -> bool {
        self.byte_count.is_none()
    }

    /// Compares a file's length with the one that it had when it was opened.
    pub fn compare_length(&self) -> cmp::Ordering {
        let metadata = (self.path.as_ref()).and_then(|path| path.metadata().ok());
        (metadata.zip(self.byte_count)).map_or(cmp::Ordering::Equal, |(metadata, count)| {
            metadata.len().cmp(&count)
        })
    }

    /// Copies the rest of the input to a file without a name. Returns a source with the same partition
    /// keys, which reads that file while it is open.
    pub fn copy_to_file(&self) -> Result<(Self, File), InputError> {
        let mut file = tempfile::tempfile()?;
        io::copy(&mut self.open_bytes()?, &mut file)?;
        let source = Self {
            partition_keys: self.partition_keys.clone(),
            ..Self::from_path(format!("/dev/fd/{}", file.as_raw_fd()).as_ref())?
        };
        Ok((source, file))
    }

    /// Returns the first `byte_count` bytes of this file.
    pub fn select_prefix(&self, byte_count: u64) -> Self {
        Self {
            is_prefix: true,
            byte_count: Some(byte_count),
            ..self.clone()
        }
    }

    /// Returns the bytes of the input, before any decompression.
    pub fn open_bytes(&self) -> io::Result<Box<dyn Read + Send>> {
        Ok(match &self.path {
            Some(path) => {
                let limit = self.byte_count.filter(|_| self.is_prefix);
                Box::new(File::open(path)?.take(limit.unwrap_or(u64::MAX)))
            }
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
        let mut formats = UNSUPPORTED_FORMATS.iter();
        if let Some((_, description)) = formats.find(|(prefix, _)| signature == *prefix) {
            return Err(InputError::new(format!("the input is {description}")));
        }
        if options
            .format
            .map_or(signature == PARQUET_SIGNATURE, |format| {
                format == Format::Parquet
            })
        {
            let file =
                match self.path.as_ref().filter(|_| {
                    !is_compressed && !self.is_stream() && self.compare_length().is_eq()
                }) {
                    Some(path) => File::open(path)?,
                    None => {
                        let mut file = tempfile::tempfile()?;
                        io::copy(&mut input, &mut file)?;
                        file.rewind()?;
                        file
                    }
                };
            return ParquetFile::open(file).map(Content::Parquet);
        }
        // A byte order mark overrides the option.
        let default = (options.encoding.unwrap_or(encoding_rs::UTF_8), 0);
        let (encoding, mark_length) = Encoding::for_bom(&signature).unwrap_or(default);
        input.read_exact(&mut vec![0; mark_length])?;
        if encoding != encoding_rs::UTF_8 {
            input = Box::new(decode_input(input, encoding));
        }
        let mut reader = BlockReader::new(input, self.is_stream());
        let format =
            (options.format).map_or_else(|| detect_text_format(&mut reader, options), Ok)?;
        if options.is_feed {
            reader.omit_incomplete_record(match format {
                Format::JsonLines => is_complete_json,
                _ => |_| false,
            });
        }
        Ok(match format {
            Format::JsonLines => Content::JsonLines(reader),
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
        self.start_pass(Pass::Load, schema, options, map)
    }

    pub fn start_pass<T: Send + 'static>(
        &self,
        pass: Pass,
        schema: &TableSchema,
        options: &ReadOptions,
        map: impl Fn(RowBatch) -> T + Send + Sync + 'static,
    ) -> Batches<T> {
        let (source, schema, options) = (self.clone(), schema.clone(), options.clone());
        let position = Arc::<AtomicU64>::default();
        let task_position = position.clone();
        let open = move || {
            if pass != Pass::Load || options.max_rejected_rows.is_none() {
                return source.open_tasks(pass, &schema, &options, task_position);
            }
            let mut read_task =
                source.open_tasks(Pass::Resume, &schema, &options, task_position)?;
            let remove_invalid_rows = |Task { parse, progress }| Task {
                parse: Box::new(|| parse().remove_invalid_rows()),
                progress,
            };
            Ok(Box::new(move || Ok(read_task()?.map(remove_invalid_rows))))
        };
        // A small file has few tasks, and many such files are read at once.
        let max_thread_count = (self.byte_count).map_or(u64::MAX, |x| 1 + x / MIN_THREAD_BYTES);
        Batches::start(open, map, position, max_thread_count)
    }

    fn open_tasks(
        &self,
        pass: Pass,
        schema: &TableSchema,
        options: &ReadOptions,
        position: Arc<AtomicU64>,
    ) -> Result<TaskReader, InputError> {
        let byte_count = self.byte_count;
        let content = self.open_content(options, position.clone())?;
        let get_progress = move || {
            byte_count.map_or(0.0, |count| {
                position.load(Ordering::Relaxed) as f64 / count as f64
            })
        };
        let parsers = build_parsers(schema, &self.partition_keys, options)?;
        Ok(match content {
            Content::Csv(mut reader) => {
                let mut titles = ParsedRows::new(parsers.len());
                let skipped_lines = &mut titles.notes.skipped_lines;
                let Some(parser) =
                    CsvParser::open(&mut reader, schema, parsers, options, pass, skipped_lines)?
                else {
                    reader.check_end()?;
                    return Ok(Box::new(|| Ok(None)));
                };
                let mut title_task = Some(Task {
                    parse: Box::new(|| titles),
                    progress: 0.0,
                });
                let mut read_task = read_text_tasks(
                    reader,
                    Some(parser.dialect),
                    get_max_task_rows(schema),
                    pass,
                    move |block| parser.parse_block(block),
                    get_progress,
                );
                Box::new(move || {
                    title_task
                        .take()
                        .map_or_else(&mut read_task, |task| Ok(Some(task)))
                })
            }
            Content::JsonLines(reader) => {
                let parser = JsonParser::new(schema, parsers, options, pass);
                read_text_tasks(
                    reader,
                    None,
                    get_max_task_rows(schema),
                    pass,
                    move |block| parser.parse_block(block),
                    get_progress,
                )
            }
            Content::Parquet(file) => file.read_tasks(schema, parsers, options, pass)?,
        })
    }
}

fn read_text_tasks(
    mut reader: BlockReader,
    dialect: Option<Dialect>,
    max_task_rows: usize,
    pass: Pass,
    parse_block: impl Fn(&Block) -> ParsedRows + Send + Sync + 'static,
    get_progress: impl Fn() -> f64 + 'static,
) -> TaskReader {
    let (parse_block, mut has_records) = (Arc::new(parse_block), false);
    Box::new(move || {
        let parse_block = parse_block.clone();
        let build_task = |block| Task {
            parse: Box::new(move || parse_block(&block)),
            progress: get_progress(),
        };
        let block = reader.read_block(dialect, max_task_rows)?;
        // The complete records of a growing file suffice to create its table.
        if block.is_none() && (pass == Pass::Resume || !has_records) {
            reader.check_end()?;
        }
        has_records = true;
        Ok(block.map(build_task))
    })
}
