# N164: A killed shell leaves the terminal in non-canonical mode

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** After `SIGTERM` or `SIGQUIT` during a statement, the terminal lacks `ICANON`.
- **Cause:** [The fix of N142](bug-shell-runs-truncated-line.md) restores the mode only in `Drop`.
- **Fix:** A thread restores the mode at either signal, and then ends the process by that signal. No process can handle `SIGKILL`. A background job leaves the mode alone: an independent tester of the fix (a model) found that the terminal otherwise stopped a suspended shell again at each `kill`.
- **Test:** `test_terminated_shell_restores_the_terminal_mode` and `test_suspended_shell_ends_when_it_is_terminated` in `tests/test_terminal.py`.
- **Cost:** None.
