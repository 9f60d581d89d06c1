# Retention and finished loads

## Problem

Nothing expired. By calculation a stream of 50,000 rows/s reached the row quota on day 5, a writer that loads a file every 10 s reached its 90,000 sessions on day 10, and no metric warned of either.

Two requirements shape the design. Rows saved before a table opts in, or shortens its retention, need their writer's consent. And revenue shares must count only live rows, although the ledger sees no rows.

## Which rows have expired

The options were compared by argument. Only the last was built.

| Option | Result |
|---|---|
| One `first_day`, added to every plan's filter | Cannot treat earlier and later rows differently |
| One filter that exempts the day range of unconsented rows | Later rows on those days never expire, and one row dated 2099 exempts everything |
| A hidden vector with each row's policy | Every view needs it as a key |
| **A first day for each cohort of segments** | Exact. A change of policy closes the open segments, so none is mixed |

The cutoff is a fact of a unit, like its day bounds, and no part of the plan. A plan with an added filter would have failed the grant's check for breakdowns, lost its row sample, and changed every cache key daily. Now only units that have expired rows get another statement.

The cohort travels in `ColumnDays`, and the cutoff under a reserved key of `DaysByColumn`. A separate parameter would be plainer, but each of the dozen callers that describe a unit could omit it, and the omission would count expired rows.

The live condition multiplies the lowered filter. As a conjunct of the expression it would merge with the query's own step function on time, and then no longer match a view's stored sums.

Closing a segment also solves the slow stream: at 100 rows a day, an open segment would hold live rows for 28 years.

## Revenue

Replicas sign each batch's rows by day, and the ledger keeps them for each writer and cohort. That makes those counts public, which the daily fall of the public shares would do anyway. Counting days for all tables would make a later opt-in exact, but tables without retention must pay nothing. So rows from before the opt-in leave the shares with their units.

Consent is for a whole cohort because units mix writers. One writer's rows alone need `DELETE`.

## Generations

A generation is removed with its first segment, and the aligned intervals after that are merged again. Keeping it until its last row expires would save those merges, but keeps expired rows on disk for up to another period, makes it impossible to audit, and leaves a view without days unusable for all that time.

## Finished loads

| Option | Result |
|---|---|
| Sessions that expire after 7 days | A repeated file then adds its rows again. 40 writers at one load in 10 s still hold 4.8 million entries |
| A transaction at the end of each load | One more block of latency, and killed clients never send it |
| **The ledger checks each reservation on a timer, and keeps a fingerprint** | 20 bytes in place of 1,536 or more. An unfinished load stays resumable forever |

Deleting a fingerprint after its rows expire looked harmless, since replayed rows would expire on arrival. It is not: after the owner lengthens the retention they would be live. So replicas of such a table require the reservation, which only the writer can create again.

## Measured

Bytes, so independent of the processor. Four nodes with the real storage and repair code got a load and a streamed batch each simulated day, with `retention_days = 2`.

| Day | 4 | 10 | 19 |
|---|---|---|---|
| Rows on all disks | 91,764 | 91,764 | 91,764 |
| State, first version | 6,028 | 7,102 | 8,711 |
| State without lanes, final version | 5,650 | 5,650 | 5,652 |

The first version deleted a page's old fingerprints only when it added one, so a writer with few loads kept 1,024 pages. The daily pass now deletes them. The remaining growth is one entry for each bulk lane that loads have used, which ends at `bulk_lane_count`. Deleting a lane would reuse unit ids.

With 150 segments a day and `retention_days = 3`, the snapshot stays within 2% of its size on day 4 for 30 days. The nodes' resident memory and the queries' latency over ten periods were not measured.
