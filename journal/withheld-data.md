# SQL over withheld groups and values

## Problem

The proofs were right, but the client evaluated the rest of a statement as if a withheld value were NULL and a withheld group did not exist. The average of daily counts was 129.03 for a true 73.78, and `coalesce(sum(x), 0)` was 0 for a true 8. Both were printed as verified, with the same note as any other result that lacks a group. pandas shows no note at all.

## Options

| Option | Why not, or why |
|---|---|
| Refuse by the statement's shape | It refuses every share and rank, also when nothing is withheld |
| Withhold whatever could depend on a missing group | A missing group can have any key, so one of them blanks every rank, `lag` and running sum. Such templates are about a fifth of the `analysts` workload |
| Evaluate as before, and rename the affected columns | The extended protocol describes columns before the rows are known |
| **Track what is missing while evaluating** | Chosen. It costs nothing when nothing is withheld |

`Datum::Withheld` is now distinct from NULL, and each intermediate result says whether it may lack rows. Outer aggregates, outer joins and subqueries return withheld cells. Windows and top-N lists stay useful over the shown groups, so they are answered and flagged. The proxy turns the flag into an error, the only signal that every tool shows.

Two common forms need no flag, because a missing group has fewer than `min_group_size` rows: a `HAVING` that rejects all such counts, and `ORDER BY count(*) DESC LIMIT n`.

## Totals

The total behind a share is an aggregate that the grant allows. Planning it with every query would double the price and the proving of each share, so the statement is rewritten and run again only after a first result turned out partial or withheld. The first answer is reused, and the second follows it, which adds one round trip.

A saved answer that lacks the total's proof, as those of format 1 do, verifies to the flagged result.

## `WindowScope::ShownData`

The workloads' oracle adds `HAVING count(*) >= 10` and then evaluates windows, so it rejects a true share and a withheld running sum. `tallyhouse bench` therefore sets this switch by default, which every client has. Its figures lack the second answer that a default client buys for `carrier-share` (8 of 93 weight units of `dashboards`) when a carrier is withheld. No query is answered in one scope and refused in the other.
