//! The limit on the age of the state that an answer reflects.

use tallyhouse_ledger_types::{Header, Parameters};

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum FreshnessError {
    #[error("the signed state is {age_ms} ms old, expected at most {limit_ms} ms")]
    Stale { age_ms: u64, limit_ms: u64 },
    #[error(
        "the signed state is {lead_ms} ms ahead of this machine's clock, expected at most {limit_ms} ms"
    )]
    Future { lead_ms: u64, limit_ms: u64 },
}

/// Checks that the state of `header` is at most `max_header_age_ms` old at `now_ms`.
///
/// Validators accept timestamps up to `max_clock_skew_ms` ahead of their clocks, so that much is
/// deducted from the limit. The caller's clock may differ from theirs by as much again.
pub fn check_freshness(
    parameters: &Parameters,
    header: &Header,
    now_ms: u64,
) -> Result<(), FreshnessError> {
    let (age_ms, limit_ms) = (
        now_ms.saturating_sub(header.timestamp_ms),
        parameters
            .max_header_age_ms
            .saturating_sub(parameters.max_clock_skew_ms),
    );
    if age_ms > limit_ms {
        return Err(FreshnessError::Stale { age_ms, limit_ms });
    }
    let (lead_ms, limit_ms) = (
        header.timestamp_ms.saturating_sub(now_ms),
        2 * parameters.max_clock_skew_ms,
    );
    if lead_ms > limit_ms {
        return Err(FreshnessError::Future { lead_ms, limit_ms });
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tallyhouse_primitives::Digest;

    use super::*;

    #[test]
    fn limits_include_the_clock_skew() {
        let digest = Digest::default();
        let header = Header {
            version: 1,
            height: 1,
            parent: digest,
            epoch: 0,
            membership_version: 0,
            validator_update: None,
            view: 1,
            parent_view: 0,
            timestamp_ms: 50_000,
            release_height: 1,
            records_digest: digest,
            state_root: digest,
        };
        let check_at = |now_ms| check_freshness(&Parameters::default(), &header, now_ms);
        assert_eq!((check_at(48_000), check_at(59_000)), (Ok(()), Ok(())));
        assert_eq!(
            check_at(59_001),
            Err(FreshnessError::Stale {
                age_ms: 9_001,
                limit_ms: 9_000
            })
        );
        assert_eq!(
            check_at(47_999),
            Err(FreshnessError::Future {
                lead_ms: 2_001,
                limit_ms: 2_000
            })
        );
    }
}
