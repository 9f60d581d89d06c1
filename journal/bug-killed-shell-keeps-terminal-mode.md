# N164: A killed shell leaves the terminal in non-canonical mode

**Open.**

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** After `SIGTERM` or `SIGQUIT` during a statement, the terminal lacks `ICANON`.
- **Cause:** [The fix of N142](bug-shell-runs-truncated-line.md) restores the mode only in `Drop`. It stays, because running a truncated statement was worse.
- **Fix and test:** None.
