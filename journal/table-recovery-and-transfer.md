# Recovery of dropped tables, and their transfer

One `DROP TABLE` deleted the pooled rows of every writer at once, and a table could not leave the key that created it.

## Recovery

`DROP TABLE` now releases the names of the table and its views, and marks its definition. `get_access` returns nothing for a marked table, so every read and write fails as before. Repair, rebalancing and expiry do not read the mark. Chunks that were certified before the drop still apply.

| Option | Result |
|---|---|
| No delay unless the owner sets one | Rejected: the default would not survive a mistake |
| Keep the deposit until the deletion | Rejected as the default: a program that drops and creates in a loop would run out of credits or tables |
| Refund the deposit, and limit the count for each key | Rejected: one deposit could pass through any number of keys |
| Refund the deposit, and keep the table while the refund is unspent | The default |

By default a table is kept for a day. It is evicted earlier, oldest first, if its owner's balance no longer covers the refunds, if the owner has 64 newer ones, or if any transaction needs its state memory. In each case 0.3.0 would have deleted it already. A full disk evicts nothing: the owner runs `PURGE TABLE`.

With `drop_delay` the deposit and the table count stay locked, and nothing deletes the table early. Each change of the option records the deletion time that the old value guaranteed.

The first version purged with `DropTable`. A purge that raced with an `UNDROP` would have deleted the live table, so `PurgeTable` accepts only a dropped one.

## Transfer

The owner offers the table with `OWNER TO '<identity>'`, and the recipient accepts with `OWNER TO CURRENT_USER`. The deposit moves, and the name stays, so writers and buyers change nothing. The names of the recipient's views must start with the table's name and `_`, since they are in the creator's namespace.

The owner and the mark are in `TableDefinition`. A collection of their own would have added a read to `get_access`, which older state proofs and saved answers lack.

## Limits

- There is no threshold of keys. A stolen key can transfer a table, drop its columns or delete mutable rows, whatever its `drop_delay`.
- The namespace's key can take the name of a dropped table that it has transferred, which blocks `UNDROP`.
