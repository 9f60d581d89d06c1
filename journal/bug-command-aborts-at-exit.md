# A command that had succeeded could end with SIGABRT

**Found by** the test suite, twice: `localnet up` ended without a message at a load average above 150. The second time the exit code was kept, and was SIGABRT.

**Symptom.** The command had done its work, and then reported a failure. After a write, a script would repeat it.

**Cause.** A command does not wait for its runtime's threads, so that an interrupt ends it at once. `exit` then runs the destructors of AWS-LC 0.48, after which a thread's first request for random bytes calls `abort`. Every TLS handshake makes such a request. A minimal program that starts a thread after those destructors aborts every time. That this caused the two failures is an inference: no core was kept, and 440 further runs passed, 120 of them with a delayed exit.

**Fix.** The process flushes standard output and calls `_exit`, also after a signal. The Python package cannot do so. It joins a connection's threads when the connection is dropped, so only one that is still referenced at the interpreter's exit could be affected. That was not tried.

**Failed attempt.** `AWS_LC_SYS_NO_JITTER_ENTROPY` removes the first abort on that path, but a second follows, on a lock that the thread already holds.

**Cost.** None.

**Test.** `test_exit_runs_no_destructor_beside_live_threads`.
