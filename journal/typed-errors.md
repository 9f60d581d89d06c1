# Typed errors across RPC

## Problem

Seven branches of the client matched an error's text: a dropped table, a refusal for memory, `max_cells`, a missing claim, a full credit window, an empty escrow and a used budget. A new wording would break them silently, and a denial on a table named `credit window` matched the branch that pays ahead.

## Decision

`RpcError` has an optional `ErrorCause`, which the node sets where the error arises. Release 0.3.0 cannot decode it, and runs beside this one during an upgrade. `rpc/src/error/legacy.rs` has what that needs:

| Direction | Handling |
|---|---|
| To a caller of 0.3.0, whose requests lack a metadata key | The server removes the cause. The wording stays, since that caller matches it |
| From or through a node of 0.3.0 | The caller infers the cause from the kind and the start or end of the message |

| Option (reasoned, not measured) | Why not |
|---|---|
| Send causes once the header has format 4 | The transport would depend on the chain, and a node answers before it has a header |
| New variants of `ErrorKind` | An empty escrow is a denial or an overload, so cause and kind are independent |
| A code inside the message | Older clients would print it |

## What remains

`catalog/remedy.rs` takes the suggested `GRANT` from the text of the client's own denial, in order to extend that text. `Rejection::PolicyViolation` is part of the signed state, and holds only a string.
