//! A simulated disk with power loss, a capacity and corruption.

use std::{collections::BTreeMap, io, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::{Disk, Durability, FileContent};

/// An in-memory [`Disk`]. Clones share its files.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<DiskState>>);

#[derive(Clone, Default)]
struct DiskState {
    files: BTreeMap<String, Bytes>,
    /// The directory as of its last sync.
    durable_files: BTreeMap<String, Bytes>,
    /// The names that may differ between `files` and `durable_files`.
    changed_names: Vec<String>,
    /// The number of modifications that succeed before the disk fails permanently.
    remaining_operations: Option<u32>,
    is_full: bool,
}

impl DiskState {
    fn begin_operation(&mut self) -> io::Result<()> {
        match &mut self.remaining_operations {
            Some(0) => return Err(io::Error::other("simulated power loss")),
            Some(count) => *count -= 1,
            None => {}
        }
        Ok(())
    }
}

impl MemoryDisk {
    /// Makes every modification after the next `operation_count` fail.
    pub fn fail_after(&self, operation_count: u32) {
        self.0.lock().remaining_operations = Some(operation_count);
    }

    pub fn set_full(&self, is_full: bool) {
        self.0.lock().is_full = is_full;
    }

    /// Returns an independent disk with the content that survives a power loss now.
    /// `is_persisted` decides, for each unsynced change of a directory entry, whether it survives.
    pub fn copy_after_power_loss(&self, mut is_persisted: impl FnMut() -> bool) -> Self {
        let state = self.0.lock();
        let mut files = state.durable_files.clone();
        files.retain(|name, _| state.files.contains_key(name) || !is_persisted());
        for (name, content) in &state.files {
            let is_synced = files
                .get(name)
                .is_some_and(|old| old.as_ptr() == content.as_ptr());
            if !is_synced && is_persisted() {
                files.insert(name.clone(), content.clone());
            }
        }
        Self(Arc::new(Mutex::new(DiskState {
            durable_files: files.clone(),
            files,
            ..DiskState::default()
        })))
    }

    /// Inverts one byte of the file `name`, at `offset` modulo its length.
    pub fn corrupt_file(&self, name: &str, offset: usize) {
        let mut state = self.0.lock();
        if let Some(file) = state.files.get(name).filter(|file| !file.is_empty()) {
            let mut content = file.to_vec();
            content[offset % file.len()] ^= u8::MAX;
            let content = Bytes::from(content);
            state.durable_files.insert(name.into(), content.clone());
            state.files.insert(name.into(), content);
        }
    }
}

impl Disk for MemoryDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().files.keys().cloned().collect())
    }

    fn open_file(&self, name: &str) -> io::Result<FileContent> {
        let file = self.0.lock().files.get(name).cloned();
        Ok(file.ok_or(io::ErrorKind::NotFound)?.into())
    }

    fn create_files(&self, files: &[(&str, &[u8])], _: Durability) -> io::Result<()> {
        let mut state = self.0.lock();
        files.iter().try_for_each(|&(name, content)| {
            let result = match state.is_full {
                true => Err(io::ErrorKind::StorageFull.into()),
                false => state.begin_operation(),
            };
            state.changed_names.push(name.into());
            // A failed write leaves a torn file.
            let length = content.len() / if result.is_ok() { 1 } else { 2 };
            (state.files).insert(name.into(), Bytes::copy_from_slice(&content[..length]));
            result
        })
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.begin_operation()?;
        let content = state
            .files
            .remove(old_name)
            .ok_or(io::ErrorKind::NotFound)?;
        state.files.insert(new_name.into(), content);
        state
            .changed_names
            .extend([old_name, new_name].map(String::from));
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.begin_operation()?;
        state.changed_names.push(name.into());
        state
            .files
            .remove(name)
            .map(drop)
            .ok_or(io::ErrorKind::NotFound.into())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.0.lock();
        state.begin_operation()?;
        for name in std::mem::take(&mut state.changed_names) {
            match state.files.get(&name).cloned() {
                Some(content) => state.durable_files.insert(name, content),
                None => state.durable_files.remove(&name),
            };
        }
        Ok(())
    }
}
