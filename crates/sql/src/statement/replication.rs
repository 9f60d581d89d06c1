//! The limits on a table's read replicas and automatic views, in `CREATE TABLE` and `ALTER TABLE`.

use super::options::Options;
use crate::error::Result;

/// An omitted option is `None`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ReplicationOptions {
    pub max_read_replicas: Option<u16>,
    pub replicated_segments: Option<u8>,
    pub automatic_views_percent: Option<u16>,
}

impl ReplicationOptions {
    pub(super) const NAMES: [&str; 3] = [
        "max_read_replicas",
        "replicated_segments",
        "automatic_views_percent",
    ];

    pub(super) fn from_options(options: &Options) -> Result<Self> {
        let [replicas, segments, percent] = Self::NAMES;
        Ok(Self {
            max_read_replicas: options.get_value(replicas)?,
            replicated_segments: options.get_value(segments)?,
            automatic_views_percent: options.get_value(percent)?,
        })
    }
}
