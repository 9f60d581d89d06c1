# Relaying votes

## Problem

At setup M, a machine that held few queried rows spent 0.19 cores in its validator, and about as much again in the kernel and the tunnel for its packets. Simplex broadcasts two votes and two certificates in each view, so each of 60 validators sent 250 packets a block.

## Options

| Option | Verdict |
|---|---|
| A block every 400 ms in large networks | Reasoned: halves everything, but the view timeout must grow by as much, and six faulty leaders would then cause a gap of 4.7 s of the allowed 5 |
| Longer intervals only for empty blocks | Saves nothing under load, where the cores are needed |
| No rebroadcast of certificates | Reasoned: at most half of the packets, and still quadratic |
| **Votes go to three relays, which broadcast the certificates** | Built, as a wrapper of the engine's senders. Every message is still broadcast unless a certificate makes it obsolete within 150 ms (400 ms for a finalization) |

60 idle validators on one loaded machine, in the development profile, one run each:

| | Before | After |
|---|---|---|
| Packets with data, per validator and block | 250 | 28 |
| Cores per validator | 0.111 | 0.055 |
| Longest gap, six consecutive leaders in `withhold-block` | 3.36 s | 3.35 s |
| The same, paused | 0.55 s | 0.75 and 1.46 s |
| The same in `never-propose`, `shared-key`, `slow`, `equivocate` | | 2.7, 3.5 and 3.6, 0.4, 0.2 s |
| Gap across a partition of 12 s into 20 and 40 clusters | 12.6 s | 12.8, 12.6 and 11.5 s |

In the first run with these faults, nine validators doubled their timeouts once. Three further runs with the pauses or the partition did not repeat that, so its cause is not established. The partition healed just as the second 6 s stall period ended.

## Details that matter

- commonware skips a silent leader only if a quorum of the others has been heard recently. So the relays are the *next* leaders, which broadcast their own votes, and a validator that has not heard the next leader broadcasts too.
- Fewer validators keep each vote for a signer that loses its disk: three, until the vote is broadcast or obsolete. One of them suffices, since each validator also keeps its own notarize vote: `restored_finalize_vote_that_only_one_relay_kept_gets_its_notarization`, with 19 clusters.
- Each phase takes one more hop. Networks of up to 16 clusters therefore do not relay.

## What remains

A follower takes 0.033 cores: 22% for checking one certificate a block, 10% for the scrub, and the rest in small parts. Records are still sent to every validator, and the mesh still pings every peer each second.
