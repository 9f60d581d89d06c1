# The constants of ingest's timeouts and pacing

[Ingest](../docs/internals/ingest.md) describes each mechanism. These are their values in format 6.

## Writes

| | Stream and late lanes | Bulk lanes |
|---|---|---|
| Shortest time between chunks | 190 ms | None |
| Unsaved chunks per lane; those without a certificate | 16; 2 | 2; 2 |
| Writer resends to all candidates after | 1 s, 450 ms without an answer, or 1 failed call or probe | Three times the load's recent latency (1.5 to 12 s), 4 failed calls, or 1 failed probe |
| Candidates complain about a signed chunk after | 2 s | 4 s |
| About a waiting batch, after | 2 s | 8 s if they hold no undecided chunk, otherwise 60 s |
| CPU threads | A dedicated pool |

- A writer does not resend a batch that it is still uploading, for as long as that could take at 2 Mbit/s, or above 256 KiB at an eighth of that. It aborts a saved batch's copies.
- A writer that cannot reach the sequencer sends its batches to the next candidate, which forwards them. A candidate forwards more than 64 KiB only if the sequencer lacks them.
- Candidates probe a stream's sequencer after 250 ms without a proposal, while they hold its work and for 10 s after its last chunk. They complain if it is down, or silent for two blocks and 300 ms plus three round trips. A bulk lane has 400 ms, three blocks and 550 ms, also for its replicas, and 1.5 s more for a peer that it has recently heard from.
- Once a replica has signed a bulk chunk, each other one gets 3 s plus twice that replica's time and twice the sequencer's build time. Then a further candidate is asked too.
- Each timeout is extended by four times the node's own recent time to build a chunk, so saturated machines keep their sequencer.
- Timeouts run only while the node sees new blocks, and at an eighth of the speed while it builds a chunk of that lane or has a job older than the timeout of a signed chunk. They grow by a quarter with each epoch, up to four times, and shrink as chunks are saved.
- Timeouts stop for three times as long as the sequencer's requests have been arriving, but no longer than the lane's unsaved rows need to reach all candidates at 2 Mbit/s.
- While the sequencer reports work that the candidate has not received, timeouts stop for up to 240 s for each block of rows.
- A candidate limits each of these two allowances to three times what it would need itself, counting the bytes of all the sequencer's lanes, and a full chunk for each of the table's. It measures its uplink with up to 1.3 MiB to each of `f` other candidates, and its processor with one page of commitments, at most every 10 s. Once `f + 1` sequencers have exceeded that limit, the full allowances apply until one meets it.
- A stream's session may wait one block of rows for each of up to 64 other waiting sessions. Candidates complain after at most 16 more.
- A chunk expires 600 blocks after it is proposed. If its build or transfer takes longer, its signers check the grants again and renew their signatures, without repeating that work.
- A replica that takes over 700 ms for a streamed chunk logs `a chunk was signed late`, with the time of each stage.
- A sequencer that a bulk lane has replaced gets only 1 s in other bulk lanes, for a minute or until it saves a chunk.

A load keeps 2 to 64 batches in flight, and at least 1 under overload. The window grows by one for each batch that is saved within 4 s, and halves when one takes over 8 s.

## Repair

- Segments with the fewest intact copies are downloaded first, 2 to 32 at a time: more while an object takes under 150 ms.
- Audits fetch one section of 256 KiB or more at a time, and pause for up to 30 s if that was slow.
- A download times out after 5 s, not counting the time in which it arrives at 256 kbit/s or more.
- While any table receives streamed rows, a download pauses after each object: for as long as the object took if that was 50 ms, and up to four times as long. While chunks take four blocks or more to be saved, it always pauses four times as long. No pause exceeds 1.5 s, and a segment that has lost half its copies gets none.

[Flow control](flow-control.md) has those of the choice of lanes.
