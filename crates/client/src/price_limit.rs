//! The most that a buyer pays for one answer.
//!
//! An owner can change a price at any time. Unless the profile sets `max_price`, the limit is the
//! price that this key first saw for the table's name, or the one that it accepted since.

use std::sync::Arc;

use tallyhouse_ledger::TableName;
use tallyhouse_primitives::Digest;

use crate::{ClientError, Session, state_cell::StateCell};

/// A higher first price has to be accepted explicitly.
const MAX_FIRST_PRICE: u64 = 1_000;

pub(crate) struct PriceLimit {
    session: Arc<Session>,
    pub max_price: Option<u64>,
}

impl PriceLimit {
    pub fn new(session: Arc<Session>) -> Self {
        Self {
            session,
            max_price: None,
        }
    }

    /// The file is found by the table's name, which an owner cannot reset by recreating the table.
    fn open_limit(&self, table: &TableName) -> StateCell<[u8; 8]> {
        let key = Digest::hash_value(
            "tallyhouse/price-limit/v1",
            &(self.session.identity(), table),
        );
        StateCell::new(&self.session.state_directory, format!("{key}.price"))
    }

    pub fn accept_price(&self, table: &TableName, price: u64) -> Result<(), ClientError> {
        let cell = self.open_limit(table);
        cell.update_value(|limit| Ok(limit.replace(price.to_le_bytes())))?;
        cell.sync_value()
    }

    pub fn check_price(&self, table: &TableName, price: u64) -> Result<(), ClientError> {
        let deny = |reason: String| {
            Err(ClientError::denied(format!(
                "an answer from {} costs {price} credits, {reason}",
                table.name
            )))
        };
        match self.max_price {
            Some(limit) if price > limit => {
                return deny(format!("and the profile's max_price is {limit}"));
            }
            Some(_) => return Ok(()),
            None => {}
        }
        let cell = self.open_limit(table);
        let stored = cell.update_value(|limit| {
            let first = (price <= MAX_FIRST_PRICE).then(|| price.to_le_bytes());
            Ok(std::mem::replace(limit, limit.or(first)))
        })?;
        let limit = stored.map_or(MAX_FIRST_PRICE, u64::from_le_bytes);
        if price > limit {
            let origin = stored.map_or("the default limit", |_| "the accepted price");
            return deny(format!(
                "and {origin} is {limit}; to agree, run `tallyhouse credits accept TABLE {price}`, or set max_price in the profile"
            ));
        }
        if stored.is_none() {
            cell.sync_value()?;
        }
        Ok(())
    }
}
