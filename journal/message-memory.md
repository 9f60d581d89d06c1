# The memory that a message can take

## Problem

Limits on encoded sizes and on concurrency did not bound memory. 256 batches of 25 MiB were read
before any budget applied, 6 GiB for a node with a budget of 1. A withheld cell of an answer is one
byte encoded and 48 decoded, so an answer of 512 MiB could take 24 GiB at the client.

## Decoding

| Option | Verdict |
|---|---|
| A length limit on every collection | Hundreds of fields, nested limits multiply, and each new field must remember it |
| A limit on the ratio of decoded to encoded size | Honest results and look-up tables have ratios above 30 too |
| A global allocator with a limit | It cannot fail an allocation without aborting, and a library cannot install one |
| A Serde adapter that adds up the sizes of elements, boxes and strings | Chosen. One file covers every type |

Serde does not say that a value is boxed, but the adapter sees it: the visitor's value is larger
than the field that it fills. Spare capacity and the nodes of a `BTreeSet` are not visible, so the
estimate is low by a small factor. The fuzzer compares it with a counting allocator, and fails above
four times the limit plus 4 MiB. The adapter's cost in decoding time was not measured.

The default limit is 256 MiB plus three times the encoding, which is about five million cells.

## Reading

Counting bytes as they arrive would let many partial requests fill the budget and then all fail.
So a request declares its length, and is admitted or refused whole. The price is that a caller can
hold a reservation for 60 s without sending, as it already could hold a concurrency permit.
Messages of up to 4 KiB are not counted, so status calls and receipts work under a flood.
