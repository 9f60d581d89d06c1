//! Loads files, streams and messages into a table, each exactly once.

mod files;
mod identity;
mod messages;
mod streams;

pub use files::{
    check::CheckedFile,
    file_set::{CheckObserver, FileSet, InputFile},
    load::{FileError, FileStatus, Loader, PendingRows, RecordFlags, RejectSink},
};
pub use messages::{
    parser::{Message, MessageParser},
    symbol_mark::SymbolMark,
};
pub use streams::feed::FeedInput;
