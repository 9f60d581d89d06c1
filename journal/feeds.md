# Exactly-once feeds

## Problem

A feed that was killed and replayed stored 5,201 rows for 3,000 events. A stream's sessions are random and
expire, its batches are cut by time, and a signed batch can be saved long after its process has died.

## Ordering two processes

The options were compared by argument.

| Option | Objection |
|---|---|
| Cut batches by content, as a load does | A row would wait for the rest of its batch |
| Share a permanent session, and rely on its sequence | Batch 6 of one process can follow batch 5 of another, which ended elsewhere |
| Send one batch at a time | A row waits for two round trips through consensus |
| A transaction fences earlier processes | If the ledger checks it, a writer can invalidate a certified chunk of all writers. If only replicas do, a restart waits 600 blocks for chunks to expire |
| Each batch names the position that it continues | Chosen |

The lane already orders competing batches. Queues drop a fork once its first sequence is saved, and
nothing else is needed from the ledger. The loser reads the positions again and keeps going, so a restart
beside late batches and two live processes are the same case. A position adds 147 bytes to a batch.

## Late rows

Two lanes save independently, so either may be ahead after a kill. A restart must know which rows between
their positions went where. The stream's rule uses the clock and the table's newest day, so a feed has its
own, which reads only the source: a row is late if it is over a day from the feed's newest day, which jumps
only after 16 consecutive rows. That state is in the position.

The earlier of the two positions is always safe to resume from, but may be weeks old in the late lane, and
then deleted from a topic. Each position therefore also has the writer's last confirmed checkpoint and its
row count in both lanes.

The cost: a feed cannot leave an overloaded lane, and ordered history goes to the first stream lane, where it
widens day bounds. A first row far in the future sends the rest to the late lane.

**A wrong first version** checked and sent one lane's rows before it looked at the other's. A late row that
the retention refused was then covered by a saved position, so correcting it made every replay differ.

## Comparing a replay

A digest of values changes when `ALTER TABLE` gives a field a column. A digest of texts changes with the
delimiter, and Parquet has none. A position has both, and either may match. No row is sent before the input has
passed both lanes' positions. Kafka resumes without a replay, so its last saved message and its [source marks](source-marks.md) are compared.

Python's `append` keeps no state between calls. If consecutive calls formed one stream, a daily script would have its
shorter frame skipped without any comparison.

## Kafka

librdkafka omits aborted transactions and has every codec. It costs a C build. Its TLS needs OpenSSL, which
every node would then link, so that is the feature `kafka-tls`.

Debian and conda-forge have no broker. The tests use Tansu 0.6.0 with SQLite, and librdkafka's mock for deleted
messages. Tansu's memory engine reported wrong end offsets. With it, ending a transaction and adding partitions
were unsupported, so neither is tested. Nothing has run against Apache Kafka.

## Measurements

One million rows of five columns, 1% late, with Pareto-distributed keys. Development build, four nodes of four threads,
AMD EPYC (ifma) at a load average of 45 to 70. Three runs each; count and sum were checked after each.

| Interface | Wall time, s | Client CPU, s |
|---|---|---|
| A pipe, alternating with the next | 4.2, 4.3, 4.7 | 1.5 to 1.8 |
| The pipe with `--feed` | 4.0, 4.5, 4.5 | 1.7 to 2.3 |
| Its replay | 1.0, 1.4, 1.5 | 1.3 to 1.6 |
| `--dry-run`, text timestamps; `--epoch-unit ms` | 0.4 to 1.1; 0.4 to 0.6 | 0.8 to 1.2; 0.9 to 1.0 |
| A file, alternating with the next | 3.2, 4.3, 4.3 | 2.3 to 3.2 |
| psql's `\copy` | 6.6, 6.9, 8.1 | |
| `consume`, 8 partitions of an unoptimized Tansu (two runs) | 72, 76 | 3.7 |
| `consume`, 4 partitions of librdkafka's mock, with `fetch.queue.backoff.ms` lowered to 10 | 4.3, 4.3, 5.0 | 2.9 to 3.9 |
| Python's `append(feed=...)`, at a load average of 170 | 5.7, 6.1, 6.9 | |

Two processes of one feed got 50,000 rows/s for 20 s, and were killed eight times. They finished 0.4 s after
the input, with the right count and sum, also while two nodes were killed and restarted in turn.

The broker probably explains the difference between the two rates of `consume`; the property was not timed by itself.
`COPY` spends 4.3 s parsing on one thread, with the casts of `INSERT`.
