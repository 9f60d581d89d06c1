# The constants of ingest's timeouts and pacing

[Ingest](../docs/internals/ingest.md) describes each mechanism. These are their values in format 6.

## Writes

| | Stream and late lanes | Bulk lanes |
|---|---|---|
| Shortest time between chunks | 190 ms | None |
| Unsaved chunks per lane; those without a certificate | 16; 2 | 2; 2 |
| Writer resends to all candidates after | 1 s, or 1 failed call or probe | Three times the load's recent latency (1.5 to 12 s), 4 failed calls, or 1 failed probe |
| Candidates complain about a signed chunk after | 2 s | 4 s |
| About a waiting batch, after | 2 s | 8 s if they hold no undecided chunk, otherwise 60 s |
| CPU threads | A dedicated pool |

- A writer does not resend a batch that it is still uploading, for as long as that could take at 2 Mbit/s, or above 256 KiB at an eighth of that. It aborts a saved batch's copies.
- A writer that cannot reach the sequencer sends its batches to the next candidate, which forwards them. A candidate forwards more than 64 KiB only if the sequencer lacks them.
- Candidates probe the sequencer when a lane stalls for 350 ms, and for 10 s after a stream's last chunk. They complain if it is down or silent for three blocks. A sequencer replaces a bulk chunk's silent replica in the same way.
- Once a replica has signed a bulk chunk, each other one gets 3 s plus twice that replica's time and twice the sequencer's build time. Then a further candidate is asked too.
- Each timeout is extended by four times the node's own recent time to build a chunk, so saturated machines keep their sequencer.
- Timeouts run only while the node sees new blocks, and at an eighth of the speed while it builds a chunk of that lane. They grow by a quarter with each epoch, up to four times, and shrink as chunks are saved.
- Timeouts stop for three times as long as the sequencer's requests have been arriving, but no longer than the lane's unsaved rows need to reach all candidates at 2 Mbit/s.
- If the unsaved rows complete a block of a wide table, and the sequencer reports a pending chunk, timeouts also stop for that block's commitments: up to 2 s for each text column and 0.13 s for each vector, less 16 s, and at most 240 s. A candidate that is slower than that allows 1.5 times its own time. Probes continue meanwhile.
- A candidate limits each of these two allowances to three times what it would need itself, counting the bytes of all the sequencer's lanes. It measures its uplink with up to 1.3 MiB to each of `f` other candidates, and its processor with one page of commitments, at most every 10 s. Once `f + 1` sequencers have exceeded that limit, the full allowances apply until one meets it.
- While a stream's sequencer reports a chunk that the candidate has not received, timeouts stop for three times what the candidate would need for a full chunk: at most 30 s for each block of rows and each of the table's lanes that wait for it, and 240 s in all.
- A stream's session may wait one block of rows for each of up to 64 other waiting sessions. Candidates complain after at most 16 more.
- A chunk expires 600 blocks after it is proposed. If its build or transfer takes longer, its signers check the grants again and renew their signatures, without repeating that work.
- A replica that takes over 700 ms for a streamed chunk logs `a chunk was signed late`, with the time of each stage.
- A sequencer that a bulk lane has replaced gets only 1 s in other bulk lanes, for a minute or until it saves a chunk.

A load keeps 2 to 64 batches in flight, and at least 1 under overload. The window grows by one for each batch that is saved within 4 s, and halves when one takes over 8 s.

## Repair

- Segments with the fewest intact copies are downloaded first, 2 to 32 at a time: more while an object takes under 150 ms.
- Audits fetch one section of 256 KiB or more at a time, and pause for up to 30 s if that was slow.
- A download times out after 5 s, not counting the time in which it arrives at 256 kbit/s or more.
- While any table receives streamed rows, a download pauses after each object: for as long as the object took if that was 50 ms, and up to four times as long. While chunks take four blocks or more to be saved, it pauses 20 times as long. No pause exceeds 1.5 s, and a segment that has lost half its copies gets none.

[Flow control](flow-control.md) has those of the choice of lanes.
