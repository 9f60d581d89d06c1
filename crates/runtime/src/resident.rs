//! The memory that the process has in fact, which reservations only estimate.

use std::{
    fs,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

const MAX_SAMPLE_AGE: Duration = Duration::from_millis(50);

/// Returns the recent resident size without mapped files, or `None` without `/proc`.
pub fn get_resident_bytes() -> Option<u64> {
    static SAMPLE: Mutex<Option<(Instant, Option<u64>)>> = Mutex::new(None);
    let sample = *SAMPLE.lock();
    if let Some((_, byte_count)) = sample.filter(|(time, _)| time.elapsed() < MAX_SAMPLE_AGE) {
        return byte_count;
    }
    let byte_count = read_resident_bytes();
    *SAMPLE.lock() = Some((Instant::now(), byte_count));
    byte_count
}

pub(crate) fn read_resident_bytes() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.split_once("RssAnon:")?.1.split_whitespace().next()?;
    Some(kib.parse::<u64>().ok()? << 10)
}
