# Format 2: evolving types, migration and upgrades

**Problem.** Format 1 is released. Postcard writes no field names or lengths, and state roots, signatures and saved answers all cover its bytes. Five parts of the system needed new fields at once, in types nested up to four deep in a signed record.

| Option | Cost | Verdict |
|---|---|---|
| A frozen copy of the format 1 ledger, and a conversion | About 5,000 duplicated lines, again for each format. Saved answers need the old proof types too | Not built |
| A new enum variant for each changed type | A mirror of every enclosing type: a grant option needs new `Grant`, `Operation` and `Entry` forms | Kept for new operations only |
| Protobuf | No canonical encoding, and format 1 still needs its own types | Not built |
| **A field whose default value takes no bytes** | 100 lines, and one attribute for each field | Chosen |

The decoder must know whether such a field is present. Postcard never writes an overlong varint, so `0x82 0x00` cannot start an integer, tag or length, and serves as the marker. Serde cannot look ahead, so the adapter that meters memory now also owns the input's offset. The weak point: a field placed before raw bytes, such as a digest, would be misread once in 65,536 values. Only review enforces that rule.

The marker carries the version. One check therefore refuses every record that uses a field newer than its block, which is what keeps old nodes able to decode the chain during a rolling upgrade.

## The migration

It is a block, not a tool: the first one that a new validator proposes. Nothing on disk is rewritten, the network id stays, and a crash at any point is an ordinary restart.

A start replays up to 2,048 blocks of format 1, whose state roots cover the wording of failed transactions. A later rewording would make that replay fail, silently in the first version: the node skipped the block and waited for peers that were equally stuck. It now refuses to start and says what to do, and the upgrade step begins with 10 quiet minutes.

Loads of format 2 choose their lanes differently, so resuming had two hazards. A finished load of format 1 must still be recognized, so the client also looks up the old sessions. And a withheld certificate of format 1 could have saved rows that the resumed load sent elsewhere, so such certificates are refused. In three trials, all 8 nodes of release 0.1.0 were killed during a load; after the upgrade, the resumed load saved each row once.

## When a format starts

Requiring every node lets one dead machine block an upgrade for ever. Starting as soon as `n - f` validators are ready turns up to `f` honest clusters into faulty ones at once, which leaves no slack. So unanimity starts it in 10 s, and `n - f` in a week.

## What the fixtures cost

Three saved answers could not show that plans and circuits still verify. There are now 53, in 3.5 MB: proofs do not compress. Eleven come from full-size segments, because pieces of that size get other circuits. Checking all takes 2 s.
