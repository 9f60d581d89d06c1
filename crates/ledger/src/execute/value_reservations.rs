//! Dictionary capacity for writes that register their values in several transactions, so that no
//! concurrent write makes them fail halfway.

use std::sync::Arc;

use tallyhouse_primitives::Identity;

use super::Executor;
use crate::{
    DictionaryUsage, Privilege, Rejection, StateReader, TableId, VALUE_RESERVATION_LIFETIME_MS,
    ValueReservation, state::entry::ValueReservations,
};

const MAX_TABLE_RESERVATIONS: usize = 64;
const MAX_GRANTEE_RESERVATIONS: usize = 16;

impl Executor {
    pub(super) fn list_value_reservations(&self, table: TableId) -> Vec<Arc<ValueReservation>> {
        let stored = self.state.get::<ValueReservations>(&(), &table);
        let mut reservations = stored.cloned().unwrap_or_default();
        reservations.retain(|reservation| reservation.expires_at_ms > self.timestamp_ms);
        reservations
    }

    pub(super) fn reserve_values(
        &mut self,
        writer: Identity,
        table: TableId,
        nonce: [u8; 16],
        usage: &DictionaryUsage,
    ) -> Result<(), Rejection> {
        (self.state).check_privilege(table, writer, Privilege::Insert)?;
        let schema = &self.load_definition(table)?.schema;
        let lacks_dictionary = |index: &&_| {
            schema
                .get_column(**index)
                .is_none_or(|x| !x.has_dictionary())
        };
        if let Some(index) = usage.value_counts.keys().find(lacks_dictionary) {
            return Err(Rejection::InvalidInput(format!(
                "column index {index} has no dictionary"
            )));
        }
        let quota = self.state.get_dictionary_quota(table, writer)?;
        let grantee = quota.grantee_usage.as_ref().map(|(grantee, _)| *grantee);
        let mut reservations = self.list_value_reservations(table);
        reservations.retain(|other| (other.writer, other.nonce) != (writer, nonce));
        if !usage.value_counts.is_empty() {
            reservations.push(Arc::new(ValueReservation {
                writer,
                nonce,
                grantee,
                usage: usage.clone(),
                expires_at_ms: self.timestamp_ms + VALUE_RESERVATION_LIFETIME_MS,
            }));
            let grantee_count = reservations.iter().filter(|x| x.grantee == grantee).count();
            if reservations.len() > MAX_TABLE_RESERVATIONS
                || grantee.is_some() && grantee_count > MAX_GRANTEE_RESERVATIONS
            {
                return Err(Rejection::TooManyValueReservations);
            }
            let dictionaries = &self.state.get_content(table)?.dictionaries;
            let columns = (usage.value_counts.keys())
                .map(|x| (*x, dictionaries.get(x).map_or(0, |x| x.len())));
            quota.check_reservations(self.genesis.parameters(), columns, &reservations)?;
        }
        if reservations.is_empty() {
            self.state.remove::<ValueReservations>(&(), &table);
        } else {
            self.state.put::<ValueReservations>((), table, reservations);
        }
        Ok(())
    }
}
