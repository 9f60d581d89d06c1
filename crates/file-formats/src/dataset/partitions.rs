//! Hive partitions: directories such as `port=NLRTM`, which hold a column's value for their files.

use std::{
    env,
    os::unix::ffi::OsStrExt,
    path::{self, Component, Path, PathBuf},
};

use percent_encoding::percent_decode;
use tallyhouse_schema::{TableSchema, Value};

use crate::{
    InputError, NullPartitions, ReadOptions,
    columns::mapping::{find_column, list_column_names, normalize_name},
    error::quote_text,
    source::Pass,
    values::parser::{ValueParser, is_null_spelling},
};

const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";
/// Each is the text itself for some writers, and NULL for others: DuckDB up to 1.4, Iceberg, programs
/// that format Python's missing values, MySQL and Flink.
const AMBIGUOUS_NULL_NAMES: [&str; 8] = [
    "NULL",
    "null",
    "None",
    "nan",
    "NaN",
    "<NA>",
    r"\N",
    "__DEFAULT_PARTITION__",
];
const ADVICE: &str = "--no-partitions if the directories are not partitions";

#[derive(Debug, Clone)]
pub struct PartitionKey {
    pub name: String,
    /// `None` is NULL.
    pub text: Option<String>,
    pub directory_name: String,
    pub directory: PathBuf,
    /// Whether all directories between it and the file are keys too.
    pub is_adjacent: bool,
    /// Whether the directory shows no sign of a dataset, as in `/home/user=ann/exports/rows.csv`:
    /// it is not adjacent, and no sibling has its key.
    is_isolated: bool,
    /// Whether a load's id covers the key even if the table lacks its column.
    pub is_in_load_id: bool,
}

/// A key's value in the type of its column.
#[derive(Debug, Clone)]
pub(crate) struct PartitionValue {
    pub key: PartitionKey,
    value: Value,
    /// Whether `value` is a text that may stand for NULL.
    is_ambiguous: bool,
}

impl PartitionKey {
    /// Returns `None` unless `directory_name` is `NAME=VALUE`. Writers escape any further `=`.
    pub fn parse(directory_name: &[u8]) -> Option<Result<Self, InputError>> {
        let [name, text] = Vec::from_iter(directory_name.split(|byte| *byte == b'='))[..] else {
            return None;
        };
        let directory_name = String::from_utf8_lossy(directory_name).into_owned();
        match [name, text].map(|bytes| percent_decode(bytes).decode_utf8()) {
            [Ok(name), _] if normalize_name(&name).is_empty() => None,
            [Ok(name), Ok(text)] => Some(Ok(Self {
                name: name.into_owned(),
                text: (text != NULL_PARTITION).then(|| text.into_owned()),
                directory_name,
                directory: PathBuf::new(),
                is_adjacent: true,
                is_isolated: false,
                is_in_load_id: true,
            })),
            _ => Some(Err(InputError::new(format!(
                "the directory {} is not URL-escaped UTF-8; rename it, or use {ADVICE}",
                quote_text(&directory_name)
            )))),
        }
    }

    /// Returns whether the directory is a partition of a table with `schema`.
    pub fn applies_to(&self, schema: &TableSchema, options: &ReadOptions) -> bool {
        self.is_in_load_id || find_column(schema, options, &self.name).is_some()
    }

    /// Returns whether a file below the directory is the same load as one in a plain directory.
    pub fn is_ignored(&self, schema: &TableSchema, options: &ReadOptions) -> bool {
        self.is_isolated
            && !options.ignores_extra_columns
            && find_column(schema, options, &self.name).is_none()
    }

    /// Returns whether an entry beside the directory has the same key.
    pub fn has_sibling(&self) -> bool {
        let entries = (self.directory.parent()).and_then(|parent| parent.read_dir().ok());
        entries.into_iter().flatten().flatten().any(|entry| {
            let other = Self::parse(entry.file_name().as_bytes()).and_then(Result::ok);
            other.is_some_and(|x| x.name == self.name) && entry.path() != self.directory
        })
    }

    fn may_name_null(&self, parser: &ValueParser) -> bool {
        parser.is_text()
            && (self.text.as_deref()).is_some_and(|x| AMBIGUOUS_NULL_NAMES.contains(&x))
    }

    /// Fails if the table would ignore this key, although it is inside the dataset `directory`.
    pub fn check_dataset_column(
        &self,
        directory: &Path,
        schema: &TableSchema,
        options: &ReadOptions,
    ) -> Result<(), InputError> {
        let root = normalize_path(&path::absolute(directory)?);
        match self.is_ignored(schema, options)
            && self.directory.parent().is_some_and(|x| x.starts_with(root))
        {
            true => Err(self.report_missing_column(schema)),
            false => Ok(()),
        }
    }

    fn report_missing_column(&self, schema: &TableSchema) -> InputError {
        self.build_error(&format!(
            "names a column that the table lacks, expected one of {}; use --ignore-extra-columns to skip it, or",
            list_column_names(schema)
        ))
    }

    pub fn parse_value(
        &self,
        parser: &ValueParser,
        options: &ReadOptions,
    ) -> Result<Value, InputError> {
        match &self.text {
            Some(_)
                if self.may_name_null(parser)
                    && options.null_partitions == Some(NullPartitions::Null) =>
            {
                parser.validate_value(Value::Null)
            }
            Some(text) => match parser.parse_text(text, options) {
                Err(_) if parser.column.history.is_dropped => Ok(Value::Null),
                result => result,
            },
            None => parser.validate_value(Value::Null),
        }
    }

    fn build_error(&self, cause: &str) -> InputError {
        let directory_name = quote_text(&self.directory_name);
        InputError::new(format!("the directory {directory_name} {cause} {ADVICE}"))
            .in_column(&self.name)
    }
}

impl PartitionValue {
    /// Returns the value of a row that lacks the key's column.
    pub fn get_value(&self, pass: Pass) -> Result<Value, InputError> {
        match self.is_ambiguous && pass != Pass::Inference {
            true => Err(self.key.build_error(
                "may hold NULL, as DuckDB up to 1.4 writes it, or that text; use --null-partitions null, or --null-partitions text (which recognizes a file that release 0.5 or earlier loaded), or",
            )),
            false => Ok(self.value.clone()),
        }
    }

    /// Fails unless `file_value`, which a row has in the key's column, agrees with the directory.
    pub fn check_value(&self, file_value: &Value) -> Result<(), InputError> {
        let is_equal = match (file_value, &self.key.text) {
            _ if *file_value == self.value => true,
            // Some writers name the partition of NULL `null`, and Hive puts empty texts into its own.
            (Value::Null, Some(text)) => is_null_spelling(text),
            (Value::Text(text), None) => text.is_empty(),
            _ => false,
        };
        match is_equal {
            true => Ok(()),
            false => Err(self
                .key
                .build_error("and the row have different values; correct one, or use")),
        }
    }
}

pub(super) fn normalize_path(path: &Path) -> PathBuf {
    let mut normal_path = PathBuf::new();
    for component in path.components() {
        match component {
            Component::ParentDir => drop(normal_path.pop()),
            _ => normal_path.push(component),
        }
    }
    normal_path
}

/// `file_path` is absolute and normal.
fn parse_path_keys(file_path: &Path) -> Result<Vec<PartitionKey>, InputError> {
    let (mut keys, mut is_adjacent) = (Vec::new(), true);
    for directory in file_path.ancestors().skip(1) {
        let name = directory.file_name().unwrap_or_default();
        match PartitionKey::parse(name.as_bytes()).transpose()? {
            Some(mut key) => {
                (key.directory, key.is_adjacent) = (directory.to_owned(), is_adjacent);
                key.is_isolated = !is_adjacent && !key.has_sibling();
                key.is_in_load_id = !key.is_isolated;
                keys.insert(0, key);
            }
            None => is_adjacent = false,
        }
    }
    Ok(keys)
}

/// Returns the keys of all directories above `file_path`, so that they do not depend on the working
/// directory. Symbolic links are not resolved, because a link's own name may be the key. The system
/// resolves those of the working directory, but the shell keeps them in `PWD`.
pub fn list_partition_keys(file_path: &Path) -> Result<Vec<PartitionKey>, InputError> {
    let mut keys = parse_path_keys(&normalize_path(&path::absolute(file_path)?))?;
    // Other programs change the working directory without setting `PWD`.
    let is_same_file = |path: &PathBuf| {
        let paths = path.canonicalize().ok().zip(file_path.canonicalize().ok());
        path.is_absolute() && paths.is_some_and(|(left, right)| left == right)
    };
    let shell_path = (env::var_os("PWD").filter(|_| file_path.is_relative()))
        .map(|directory| normalize_path(&Path::new(&directory).join(file_path)));
    if let Some(path) = shell_path.filter(is_same_file) {
        for key in parse_path_keys(&path)? {
            if keys.iter().all(|x| x.directory_name != key.directory_name) {
                keys.push(key);
            }
        }
    }
    Ok(keys)
}

/// Returns a parser for each column of `schema`, with the values of `keys`.
pub(crate) fn build_parsers(
    schema: &TableSchema,
    keys: &[PartitionKey],
    options: &ReadOptions,
) -> Result<Vec<ValueParser>, InputError> {
    let mut parsers = ValueParser::build_for_schema(schema);
    for key in keys.iter().filter(|key| key.applies_to(schema, options)) {
        let parser = match find_column(schema, options, &key.name) {
            Some(column) => &mut parsers[column],
            None if options.ignores_extra_columns || key.is_isolated => continue,
            None => return Err(key.report_missing_column(schema)),
        };
        let value = key.parse_value(parser, options).map_err(|error| {
            key.build_error(&format!("has an invalid value: {}; use", error.cause))
        })?;
        if (parser.partition.as_ref()).is_some_and(|outer| outer.value != value) {
            return Err(key.build_error("is inside one with another value for its column; use"));
        }
        parser.partition = Some(Box::new(PartitionValue {
            key: key.clone(),
            is_ambiguous: key.may_name_null(parser)
                && value != Value::Null
                && options.null_partitions.is_none()
                && !parser.column.history.is_dropped,
            value,
        }));
    }
    Ok(parsers)
}
