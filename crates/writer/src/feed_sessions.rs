//! The sessions of one partition of a feed, and its moves between stream lanes.
//!
//! **Invariant:** only the lane that the newest saved position names can save further current rows. A
//! writer sends a batch to a lane only after a position that names it is saved, and that batch follows
//! the mark which the lane had before. The lane leaves that mark only by saving a batch, so of any
//! competing processes one succeeds, and the others read the positions again.

use std::{collections::BTreeMap, sync::Arc};

use tallyhouse_client_types::ClientError;
use tallyhouse_connection::retry_until;
use tallyhouse_ledger_types::{
    LaneId, PositionTag, Rejection, SessionId, StateQuery, StateReader, TableHead, build_session_id,
};
use tokio::time::Instant;

use crate::{
    checkpoint::{LanePosition, PositionCipher},
    encoder::TableEncoder,
    receipt::SessionMark,
    sender::BatchSender,
};

pub(crate) struct FeedSessions {
    encoder: Arc<TableEncoder>,
    nonce: [u8; 16],
    /// The height of the state that has `marks`.
    pub height: u64,
    marks: BTreeMap<LaneId, SessionMark>,
    senders: BTreeMap<LaneId, BatchSender>,
    /// The lane of the current rows.
    pub lane: LaneId,
    /// The lane that the last sent position names, until that is saved. No rows are sent meanwhile.
    pub next_lane: Option<LaneId>,
}

fn build_feed_session_id(lane: LaneId, nonce: [u8; 16]) -> SessionId {
    match lane.is_retraction() {
        true => SessionId::for_upserts(lane, SessionId::NEVER_EXPIRES, nonce),
        false => build_session_id(lane, SessionId::NEVER_EXPIRES, nonce),
    }
}

impl FeedSessions {
    /// Returns sessions that are not read yet.
    pub fn new(encoder: Arc<TableEncoder>, nonce: [u8; 16]) -> Self {
        Self {
            encoder,
            nonce,
            height: 0,
            marks: BTreeMap::new(),
            senders: BTreeMap::new(),
            lane: LaneId::Stream(0),
            next_lane: None,
        }
    }

    /// Continues all sessions from one state of at least `min_height`. Returns its table head, and the
    /// positions of the current and the late rows. `keyed_lane` replaces the stream lanes.
    pub async fn read_positions(
        &mut self,
        cipher: &PositionCipher,
        keyed_lane: Option<LaneId>,
        min_height: u64,
    ) -> Result<(TableHead, [LanePosition; 2]), ClientError> {
        let (client, table, nonce) = (&self.encoder.client, self.encoder.table.id, self.nonce);
        let stream_lanes = (0..client.genesis().parameters().stream_lane_count).map(LaneId::Stream);
        let mut lanes = keyed_lane.map_or_else(|| stream_lanes.collect(), |lane| vec![lane]);
        lanes.push(LaneId::Late);
        let (lanes, writer) = (&lanes, client.identity());
        let read_sessions = || {
            let queries = lanes.iter().map(|lane| StateQuery::Session {
                table,
                writer,
                session: build_feed_session_id(*lane, nonce),
            });
            let header = client.choose_recent_header(false, min_height);
            client.read_state(header, queries.collect(), move |state| {
                let marks = lanes.iter().map(|&lane| {
                    let mark = state.get_session(table, writer, build_feed_session_id(lane, nonce));
                    (lane, mark.unwrap_or(SessionMark::new(lane)))
                });
                let head = state.get_table_head(table).cloned();
                (BTreeMap::from_iter(marks), head)
            })
        };
        let read = retry_until(Instant::now() + self.encoder.timeout, read_sessions).await?;
        let (height, (marks, head)) = (read.header().height, read.value);
        let head = head.ok_or(Rejection::UnknownTable(table))?;
        client.advance_write_height(height)?;
        client.advance_marks(height, vec![head.clone()]).await?;
        let (mut positions, mut current_lane) = ([LanePosition::default(); 2], lanes[0]);
        for (&lane, mark) in &marks {
            let Some(encrypted) = &mark.position else {
                continue;
            };
            let position: LanePosition = cipher.decrypt_position(encrypted)?;
            if lane == LaneId::Late {
                positions[1] = position;
            } else if position.end.offset > positions[0].end.offset {
                (positions[0], current_lane) = (position, position.get_next_lane().unwrap_or(lane));
            }
        }
        (self.height, self.marks) = (height, marks);
        (self.lane, self.next_lane) = (current_lane, None);
        self.senders.clear();
        Ok((head, positions))
    }

    /// Identifies the position of the current rows when it was read.
    pub fn get_position_tag(&self) -> PositionTag {
        self.marks[&self.lane].get_tip().position_tag
    }

    pub fn get_sender(&mut self, is_late: bool) -> &BatchSender {
        let lane = if is_late { LaneId::Late } else { self.lane };
        self.senders.entry(lane).or_insert_with(|| {
            let session = build_feed_session_id(lane, self.nonce);
            let config = self.encoder.build_sender_config(lane, session);
            BatchSender::continue_session(config, self.marks[&lane], self.height)
        })
    }

    /// Called once all sent batches are saved.
    pub fn complete_move(&mut self) {
        self.lane = self.next_lane.take().unwrap_or(self.lane);
    }
}
