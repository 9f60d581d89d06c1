//! Requests not to report a newer version of a table yet, from statements that read an older one.
//!
//! Like the high-water marks, holds are files, so that they bind all processes of a key. The name of a
//! file has its terms, and a lock on it shows that its process is alive. Only the holds of other
//! processes have to be polled.

use std::{
    fs::{self, File},
    io,
    path::PathBuf,
};

use parking_lot::Mutex;
use tallyhouse_ledger::TableHead;
use tokio::sync::watch;

use crate::ClientError;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum HoldStrength {
    /// Only answers that have time to spare wait for it.
    Weak,
    Strong,
}

/// The fields of a hold's file name.
#[derive(Clone, Copy)]
struct HoldTerms {
    table: u64,
    version: u64,
    strength: u64,
    expiry_ms: u64,
}

pub(crate) struct Holds {
    directory: PathBuf,
    /// The holds of this process. Each channel closes when its hold ends.
    local: Mutex<Vec<(HoldTerms, watch::Receiver<()>)>>,
}

/// Ends when it is dropped.
pub(crate) struct Hold {
    path: PathBuf,
    _lock: File,
    _sender: watch::Sender<()>,
}

impl HoldTerms {
    fn parse_file_name(name: &str) -> Option<Self> {
        let mut fields = name.split('-').map_while(|field| field.parse().ok());
        Some(Self {
            table: fields.next()?,
            version: fields.next()?,
            strength: fields.next()?,
            expiry_ms: fields.next()?,
        })
    }

    fn is_overtaken_by(&self, heads: &[TableHead]) -> bool {
        (heads.iter()).any(|head| head.table.0 == self.table && head.version > self.version)
    }

    fn blocks_heads(&self, heads: &[TableHead], min_strength: HoldStrength, now_ms: u64) -> bool {
        self.expiry_ms > now_ms
            && self.strength >= min_strength as u64
            && self.is_overtaken_by(heads)
    }
}

impl Holds {
    pub fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            local: Mutex::default(),
        }
    }

    fn report_error(&self, error: io::Error) -> ClientError {
        let directory = self.directory.display();
        ClientError::invalid(format!(
            "cannot use the state directory {directory}: {error}"
        ))
    }

    fn lock_directory(&self) -> io::Result<File> {
        let create =
            |_| fs::create_dir_all(&self.directory).and_then(|()| File::open(&self.directory));
        let directory = File::open(&self.directory).or_else(create)?;
        directory.lock().map(|()| directory)
    }

    /// Holds back the versions after `head` until `expiry_ms`. Blocks on a file lock.
    pub fn add_hold(
        &self,
        head: &TableHead,
        strength: HoldStrength,
        expiry_ms: u64,
    ) -> Result<Hold, ClientError> {
        let (table, version, id) = (head.table.0, head.version, rand::random::<u64>());
        let path = (self.directory).join(format!(
            "{table}-{version}-{}-{expiry_ms}-{id}",
            strength as u8
        ));
        let terms = HoldTerms {
            table,
            version,
            strength: strength as u64,
            expiry_ms,
        };
        let (_sender, receiver) = watch::channel(());
        self.local.lock().retain(|(_, x)| x.has_changed().is_ok());
        self.local.lock().push((terms, receiver));
        let create = || {
            let _directory = self.lock_directory()?;
            let _lock = File::create(&path)?;
            _lock.lock().map(|()| Hold {
                path,
                _lock,
                _sender,
            })
        };
        create().map_err(|error| self.report_error(error))
    }

    /// Returns a hold of this process that [`Self::try_pass`] would wait for: its expiry, and a channel
    /// that closes when it ends.
    pub fn find_local_hold(
        &self,
        heads: &[TableHead],
        min_strength: HoldStrength,
        now_ms: u64,
    ) -> Option<(u64, watch::Receiver<()>)> {
        self.local
            .lock()
            .iter()
            .rev()
            .find_map(|(terms, receiver)| {
                (terms.blocks_heads(heads, min_strength, now_ms) && receiver.has_changed().is_ok())
                    .then(|| (terms.expiry_ms, receiver.clone()))
            })
    }

    /// Returns a lock under which `heads` may be reported, or `None` if a hold of at least
    /// `min_strength` is on an older version. With `None` for that, no hold counts.
    pub fn try_pass(
        &self,
        heads: &[TableHead],
        min_strength: Option<HoldStrength>,
        now_ms: u64,
    ) -> Result<Option<File>, ClientError> {
        let pass = || {
            let (directory, mut ended_paths) = (self.lock_directory()?, Vec::new());
            for entry in fs::read_dir(&self.directory)? {
                let (name, path) = entry.map(|entry| (entry.file_name(), entry.path()))?;
                let Some(terms) = name.to_str().and_then(HoldTerms::parse_file_name) else {
                    continue;
                };
                if terms.expiry_ms > now_ms && !terms.is_overtaken_by(heads) {
                    continue;
                }
                if min_strength.is_some_and(|minimum| terms.blocks_heads(heads, minimum, now_ms))
                    && File::open(&path).is_ok_and(|file| file.try_lock().is_err())
                {
                    return Ok(None);
                }
                ended_paths.push(path);
            }
            ended_paths
                .iter()
                .for_each(|path| _ = fs::remove_file(path));
            Ok(Some(directory))
        };
        pass().map_err(|error| self.report_error(error))
    }
}

impl Hold {
    /// Returns `false` once any process has passed the hold, or found it expired.
    pub fn is_active(&self) -> bool {
        self.path.exists()
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}
