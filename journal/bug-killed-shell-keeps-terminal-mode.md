# N164: A killed shell leaves the terminal in non-canonical mode

**Open.**

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** After `SIGTERM` or `SIGQUIT` during a statement, the terminal lacks `ICANON`.
- **Cause:** [The fix of N142](bug-shell-runs-truncated-line.md) restores the mode only in `Drop`.
- **Failed attempt:** A thread restored the mode at either signal, and then ended the process. An independent tester of that fix (a model) found that `kill` no longer ended a suspended shell: the terminal stops a background job that sets its mode. With that call skipped, a third of the kills still failed, probably because the editor's read stops the job before the thread runs. The fix was undone. The signals should be handled only during a statement, which needs `sigaction`.
- **Test:** `test_terminated_shell_restores_the_terminal_mode` in `tests/test_terminal.py`, which is expected to fail.
