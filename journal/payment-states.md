# The states of a payment

## Problem

The client and the coordinator each counted deliveries, and nothing reconciled the counts. The coordinator's count is `delivered - paid`, and stops deliveries at 32. The client paid only when a whole statement returned, counted refused fetches as deliveries, and abandoned answers between the fetch and their verification, which it could then never pay for. Thirteen bugs came from that.

## States

| State | The coordinator counts it | Next |
|---|---|---|
| Ticket | No | Fetched, or dropped for free |
| Fetched | Yes, or possibly if the reply was lost | Verified or lost. A refusal returns it to "ticket" |
| Verified | Yes | Paid, advanced or discarded |
| Advanced | No | Paid, which uses the advance up, or discarded, which leaves it to the next answer |
| Discarded | Until the day ends | Free for the key's first 16, and if its delivery was late. Advanced if over `f` clusters refuse the key |
| Lost | Until the day ends | Never paid |

Two rules follow. **Payments never exceed verified answers**, whatever a node says. And they equal the returned answers, plus discards beyond the free ones, plus the advance. A full window is therefore opened by paying for something verified, and that costs nothing once another answer is returned.

Everything else keeps answers out of the last two states: a purchase runs in its own task to the end, a ticket can be fetched again, a repeated statement keeps its answers, and nothing is fetched that would have to wait.

## Options

They were reasoned, not measured.

| Option | Why not |
|---|---|
| Pay for each answer when it is verified | Breaks the promise of 16 free discards |
| The coordinator reports its count, and the client pays it off | A liar would be paid for nothing |
| Pay ahead for one unverified answer when all windows are full | Ends every lockout, but a liar keeps that price |
| Free replacements of stale answers | A modified client takes several versions for one price |

## What remains

- A machine can pay only for answers that it verified itself. Answers that a process lost by being killed between the fetch and the verification stay in the window until the day ends. If they and the key's 16 free discards fill the window of every coordinator, a machine that has no discard of its own is locked out.
- An advance is not returned if the key never buys from that cluster again.
- After a [price cut](bug-price-cut-forfeits-advance.md), less than one price of an advance can stay unused.

## Faults of the first version

An independent tester of the payment fixes (a model) found three.

| Fault | Fix | Test |
|---|---|---|
| The client paid ahead after any refusal. A statement that a balance or budget denied spent it all, and the advance was unusable | It pays ahead only for a full window | `test_statement_that_its_balance_denies_costs_nothing` |
| An advance used the mean price of all unpaid answers. After a cut from 1,000 to 10, answers for 4,200 credits cost 22,678 | The amount of free discards is kept apart | `an_advance_does_not_include_the_price_of_free_discards` |
| Under a budget the coordinator never forgets unpaid answers, and the client took 16 more free ones each day | The client's day does not end either | `free_discards_are_renewed_each_day_only_without_a_budget` |
