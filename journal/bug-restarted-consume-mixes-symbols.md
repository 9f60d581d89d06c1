# A restarted `consume` saves the message that it refused for its symbol

**Found by** an independent tester of the loader's fixes (a model).

**Symptom.** `price €` is refused after `price $`, but the next run saves it in the same column.

**Cause.** Only the names in one run's new messages are compared.

**Open; no fix was tried.**

**Test.** `test_restart_refuses_another_symbol_again`, an expected failure.
