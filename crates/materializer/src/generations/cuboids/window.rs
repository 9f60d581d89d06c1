//! The limit on the partial cells that a holder has at one time. Those of all cuboids can exceed its disk.
//!
//! All holders take the cuboids in order of id, in waves. One whose window is full still completes its last wave
//! on all its sources. So the first missing cuboid always gets its cells, and then frees their space.

use std::time::Duration;

use tallyhouse_ledger_types::ViewId;

const MAX_CUBOIDS_PER_WAVE: usize = 16;
const MAX_WINDOW_BYTES: u64 = 3 << 29;
/// Older cells leave the window. They may belong to a cuboid that another source has too many cells for.
pub(super) const WINDOW_DURATION: Duration = Duration::from_secs(180);
/// The free space that a new wave needs, beyond the reserve of the file system.
pub(super) const WAVE_HEADROOM_BYTES: usize = 4 << 30;
/// The free space that cells always leave to shards and to new rows, beyond that reserve.
pub(super) const MIN_HEADROOM_BYTES: usize = 1 << 30;

/// The cells of one table that a holder has written within [`WINDOW_DURATION`], and still has.
#[derive(Clone, Copy, Default)]
pub(super) struct CellWindow {
    pub byte_count: u64,
    pub last_view: Option<ViewId>,
}

impl CellWindow {
    /// Returns how many of the ascending `views` that one source lacks may be grouped now.
    pub fn count_admitted(
        self,
        views: impl Iterator<Item = ViewId>,
        has_wave_headroom: bool,
    ) -> usize {
        let views = Vec::from_iter(views.take(MAX_CUBOIDS_PER_WAVE));
        let started_count = views.partition_point(|view| Some(*view) <= self.last_view);
        match started_count {
            0 if has_wave_headroom && self.byte_count < MAX_WINDOW_BYTES => views.len(),
            0 if self.last_view.is_none() => views.len().min(1),
            count => count,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_window_or_disk_admits_only_what_the_first_cuboids_need() {
        let count_admitted = |byte_count, last_view: Option<u32>, first_view: u32, has_headroom| {
            let window = CellWindow {
                byte_count,
                last_view: last_view.map(ViewId),
            };
            window.count_admitted((first_view..100).map(ViewId), has_headroom)
        };
        assert_eq!(count_admitted(0, None, 0, true), MAX_CUBOIDS_PER_WAVE);
        assert_eq!(count_admitted(1, Some(15), 16, true), MAX_CUBOIDS_PER_WAVE);
        for (byte_count, has_headroom) in [(MAX_WINDOW_BYTES, true), (1, false)] {
            assert_eq!(count_admitted(byte_count, Some(15), 16, has_headroom), 0);
            assert_eq!(count_admitted(byte_count, Some(15), 10, has_headroom), 6);
        }
        assert_eq!(count_admitted(0, None, 16, false), 1);
    }
}
