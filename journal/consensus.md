# Consensus and the node's transport

All figures: development profile, one 32-core Zen 5 machine shared with compilers (load average 12
to 500), one run each unless stated. `crates/deploy/examples/measure_chain.rs` produced most.

## Problem

An answer must name a state at most 10 s old, with a tenth of 60 clusters faulty. So the gap between
signed headers must stay under 5 s, also with six faulty leaders in a row. A node cannot tell an old
disk from a current one. And 300 to 1,000 processes must fit on one machine.

## Simplex without marshal

commonware's `marshal` stores blocks, backfills them and delivers them in order. Followers need all
of that too, without a mesh, and must start from a state snapshot. Options:

| Option | Verdict |
|---|---|
| `marshal` on validators, a second store and sync path on followers | Two recovery paths, and snapshots must be fitted under its archives. Reasoned, not built |
| Implement `Automaton`, `Relay` and `Reporter` directly | Chosen. One `Replica` imports blocks from the engine, from peers and from disk |

The price is that block availability is this project's code: `certify` waits for the block and
fsyncs it. 100 rounds of `kill -9` of random subsets, all nodes included, at random times during a
transaction (`TALLYHOUSE_SOAK_ROUNDS=100`, 387 s) lost and repeated nothing. Power loss was not
tested. The application runs on Tokio, so commonware's deterministic runtime is not used either, and
only storage, synchronization, the mempool and the timeouts have deterministic tests.

## Timeouts

Six faulty leaders cost six timeouts, which gives 600 ms for a proposal and 700 ms for a view.
`withhold-block` (a vote for a block that nobody has) is the costliest behavior: 4.4 s. Two engines
with one key cost the same, because each half of the validators misses the quorum. `RoundRobin::
shuffled` uses one permutation for ever, so six adjacent faulty clusters would cause that gap in
every rotation. A new permutation per rotation makes it a single event.

**Wrong guess: fixed timeouts are enough.** On the saturated machine headers arrived 700 ms old,
and the chain was close to nullifying every view. With 60 validators pinned to one core, about nine
times too little:

| Timeouts | Result over 60 s |
|---|---|
| Fixed | No block at all |
| Doubled after 6 s of nullified views | Blocks resume after 30 s, at four times the timeouts, and headers are 2.6 to 6.7 s old |

The library fixes timeouts at start, so the engine restarts on its own journal. The decay back to
shorter timeouts has a unit test and was not seen on real processes. Proving threads also run at a
nice value of +10; that gain was not measured by itself.

The six-leader gap of 4.4 to 4.97 s left no slack, so a view of 60 validators now has 500 ms and a
proposal 400 ms: 3.1 s on 60 machines, and 3.5 s on one. The 200 ms block interval does not come out of that, because it overlaps the
previous view's votes. No fixed schedule can keep six chosen clusters from being consecutive, since
any six consecutive views name them; only an unpredictable one could, and multisignatures give no
common random value.

## A lost vote journal

When a stopped chain restarts, every validator must trust its journal, and a wiped one proposed a
second block in the view where the chain had stopped. The test for this fails without the fix.

| Option | Verdict |
|---|---|
| A high-water mark beside the key | Misses the rollback of a whole machine, and needs a writable key directory |
| Abstain until the others have restarted the chain | A wiped validator cannot tell its case from genesis, and the chain stays down if the quorum needs it |
| Replicate each vote to a quorum before it counts | Complete, but one more round trip and fsync for each of three votes of a view |
| Peers return the votes that they received, and the validator adds them to its journal | Chosen. The votes are signed, so a peer can withhold but not invent one |

What remains is a vote that reached only faulty or unreachable peers, or all of whose copies were
lost in a power failure. A validator that contradicts it is one of the `f` rolled-back clusters.

## Memory and start-up

A validator of 60 first took 421 MiB, and the network 10.9 s to start. commonware preallocates its
mailboxes as quota burst times peers, twice, and a quota's burst defaults to one second's messages.
An explicit burst of 4,096 / `n`, with per-peer queues of the same size, gave 98 MiB, and 5.0 s with
300 processes where the first run had 120. mimalloc's huge pages make up nearly all of the resident
memory, so its page options are the next thing to try.

## Healing

Simulated partitions healed in 0.4 to 2.4 s, which was misleading: they keep TCP healthy. Taking the
interface of a private network namespace down shows TCP's backoff and the dialer. Seven clusters,
outages of 1.7 to 15 s, time until every node has a new header:

| Change | Range |
|---|---|
| Dial timeout 2 s, cooldown 500 ms, connection timeout 4 s | 0.5 to 4.2 s |
| Dial timeout 1 s, cooldown 250 ms, faster dial ticks | 0.6 to 3.4 s |
| Also connection timeout 3 s, handshake 2 s, pings every second | 0.7 to 2.5 s |

## Records

Forwarding to the next few leaders needs to know which are honest. Sending each record to all
validators costs one message per peer, moves the signature checks off the voting path, and makes
censorship useless: a transaction is verified final after about 200 ms, the block interval.

A 2 MiB block sent to 59 peers needs 1 s at 1 Gbit/s, more than a view, and every leader would
propose the same records again. So blocks carry digests of records older than 150 ms, and a large
record waits until its own broadcast can have ended. This is arithmetic: loopback cannot show it.

A first version remembered the last validator that had accepted a forwarded record. A faulty one
could then accept and drop a node's records for ever, so the fallback is now random for each record.

## Followers

A follower takes 1.3 to 1.5% of a core whatever the network's size, about 2.7 ms per block. The
floor is one certificate check, 1.2 ms. Trusting the own validator would remove that, but then one
faulty process could feed its whole cluster a false state. 1,020 processes (60 x 17) started in 64 s
and kept finalizing while other jobs left them under 6 cores, with headers 2 to 4 s old.

## Transport

Node identities are already Ed25519 keys in the genesis file, so TLS uses raw public keys: no
certificate is generated or parsed. Users present a random key, which keeps one handshake for all.

Local networks first probed free ports on 127.0.0.1. Two tests that ran side by side failed with
"address already in use". A port cannot be reserved for a node that is down, so each network now
takes a random loopback address.

## Details of the implementation

### Rules of the adaptive timeouts

| Timeout | Value |
|---|---|
| Proposal | 600 ms, and at least 100 ms less than the view timeout. A leader that has been silent for the view timeout plus 500 ms is skipped at once |
| View | 3 s / `f`, between 0.5 and 2 s |
| Proposal, doubled | When `f + 1` leaders have been late since the last finalization, the last of them with its proposal. Late proposals of the sample whose views were nullified count too, and one late proposal suffices in a bare quorum. The view timeout doubles too if it would no longer be the longer one |
| Both, doubled up to 8 times the view timeout | When the last of those leaders was late with its certification. When views have ended for 6 s, times the factor, with no finalization. When most views of a sample exceed a timeout |
| Both, halved, or only the view timeout if it stays the longer one | Once most views of a sample take under 80% of the new timeouts, and no sample has needed the present ones for 2 to 4 minutes. It needs them if a certified view would be late, and more than `f` leaders late or absent |
| Both, when leaders use them up after a slowdown | At once, to the lowest level with a shorter view timeout whose proposal timeout covers the whole views of `2f + 1` leaders among the last `3f + 1` views. Since the first such view of the sample, at most `f` leaders must have exceeded that view timeout, one of them twice |
| Fetching a missing certificate | Twice the proposal timeout, and at least 1 s |

A sample is the last `6f + 2` views, and at least 16. Each validator decides for itself, and restarts its
engine to apply a change, which keeps its connections. It restarts both when its wall clock steps back by
1.5 s or more, since commonware's timers would wait for the clock to return.

### Distribution of large records

From format 3 on, a user's record over 4 KiB stays off the connections that carry votes:

| Step | What happens |
|---|---|
| Announcement | Each validator that holds the record sends its digest to all others, and repeats a sample of its digests every second |
| Fetch | A validator fetches one record at a time from each holder, those with most holders first. It also asks another holder after 2 s, or up to 10 s over slow links |
| Proposal | A leader includes the record once all validators hold it. A quorum suffices after as long again as it took to form, or after two fetches' time, and at most 10 s |
| Full mempool | A fetched record evicts one with fewer holders |

### Steps of a snapshot transfer

| Step | What happens |
|---|---|
| Export | The source writes its latest state to an unnamed file, and appends every later block to another. Callers share at most two exports. An export ends 60 s after its last use, or when its blocks exceed its snapshot by 512 MiB |
| Download | Chunks of 16 KiB to 2 MiB go to an unnamed file, with no limit on the total time. After 12 s, other sources are tried beside it for a fifth of the time |
| Import | The file is read one entry at a time, and no entry is kept before the root matches. The new state shares unchanged entries, dictionaries and units with the old one |
| Later blocks | The source serves them from its export, however long the download and the import took |

### Delay of a joining validator's proposals

A validator that joins a running chain declines to propose for 2 s, and for up to 30 s until it has
heard from a quorum.

### Dialing and name resolution

A name is looked up for each new connection. While lookups are slow or fail, the latest result is used. A host's addresses are tried 250 ms apart, and the first connection is kept.

Validators also keep a mesh of commonware's authenticated connections among themselves. One validator of each pair dials, since simultaneous dials refuse each other. The other also tries every 3 to 20 s, in case it accepts no connections. With `n` clusters it accepts `n` handshakes a second from one address, and `2n` from one subnet.
