# X16: Two machines with one key lock it out by their free discards

**Found by** an independent tester of grants and payment (a model).

**Symptom.** Each machine left 16 answers unpaid at each coordinator, and then neither got an answer.

**Cause.** Free discards are counted for each `state_dir`, and nothing paid a window off.

**Fix.** When over `f` clusters refuse the key, a machine pays ahead for one of its discards. That left a machine without discards of its own locked out. So the 16 are now counted for the key: each free discard is a signed note, which the coordinator keeps. A machine that is shown 16 other notes of that day pays for its discard. The coordinator cannot invent notes, and gains nothing by hiding them. See [the states of a payment](payment-states.md).

**Test.** `test_discards_of_two_machines_do_not_lock_their_key_out`, which fails on 0.2.0. `test_discards_of_other_machines_do_not_lock_out_a_new_one` fails without the notes. `a_coordinator_cannot_invent_discards` checks replays.

**Cost.** One more call for each free discard. While the windows stay full, each query takes one more attempt.

**What remains.** Answers that killed processes fetched and never verified cannot be paid for, and must count in the window. Enough of them lock the key out. `answers_that_killed_processes_lost_do_not_lock_a_buyer_out` shows that, and is expected to fail.
