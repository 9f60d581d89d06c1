# The test cycle

**Problem.** `.ci/run` took 23 minutes on 32 cores. Its stages ran one after another, `cargo test` ran its test binaries one at a time, and pytest had four workers.

**Where the time went.** Measured on a loaded 32-core Zen 5 with `ifma`:

| Stage | CPU minutes | Longest item |
|---|---|---|
| Building all tests | 71 | The chain `proof`, `circuit`, `query` |
| Building the Python wheel | 21 | Its features differ from the workspace's, so it compiles most dependencies again |
| 921 Rust tests | 33 | 198 s: the benchmark under every kind of fault |
| 453 Python tests | 12 | 222 s: `test_payments.py`, whose tests share one network |

So the tests mostly wait for blocks and timeouts, and the build is two thirds of the work.

**Chosen.**

- One integration binary for each crate, which saves links.
- `cargo nextest`, which schedules the tests of all binaries together. A test with a network counts as three threads, at most five run at once, and the longest start first.
- pytest runs beside it, with a worker for every three cores, up to six. The lints run beside both, in their own target directory, because Cargo locks it.
- `scripts/test --quick` leaves out Python and five modules of fault tests.

**Not done.** Importing the workspace's own build of the Python module would save the wheel's 21 minutes, but nothing would then test the wheel.

**What more load exposed.** A first run at a load average of 300 failed `test_data_directory.py`. Coordinators copy loaded rows after five idle seconds, and the test took such a copy for a holder. It now counts only synced files.

**Too many threads.** The first settings ran 20 networks at once, and a fresh clone took 10 minutes; the quick tier took 2. But on 32 cores a node has up to 280 threads, and `pid_max` was 32,768. Starting 24 more networks made nodes and commands fail with `EAGAIN`. Hence the limits on networks, with which the peak is 17,700 threads and a fresh clone takes about 14 minutes.

**One failure without a confirmed cause.** With those settings, and a fault test's network beside them, the proxy closed a connection in `test_client_that_is_short_of_cpu_pays_only_for_returned_answers`, in one of seven runs. The test did not keep the proxy's standard error, and now prints it. A thread that could not start would explain it. The test then passed 48 of 48 runs under load, with nodes that had fewer threads.

**Builds side by side.** With the Kafka broker, `.ci/run` took 991 s. The broker and the wheel now build at a low priority beside the tests' build, and six Rust networks and seven Python files run at a time. One run in a fresh clone took 695 s: 300 s of builds and 395 s of tests.

**A flaky simulation.** Eight runs of the Rust tests and six of the Python tests found one new failure: `the_scans_of_one_node_do_not_delay_the_cheaper_queries_of_its_siblings`. Tokio's `watch` wakes waiters in a random order, and its seed is an unstable feature. In some orders, machines counted as saturated after the test's burst, and scans were refused for a wait of 1 to 3 s. The test is unchanged.

| Wake order | `SATURATED_SHARE` | Failed runs |
|---|---|---|
| Random | 0.85 | 2 of 48 |
| Fixed | 0.85 | 24 of 24 |
| Random | 0.9 | No infinite p99 in 150 |
| **Fixed** | **0.9** | 0 of 24; the p99 of large scans falls from about 8 s to 5.8 s |

The higher threshold has a cost. At the onset of a simulated overload, timely answers fall from 44 to 36 and from 64 to 52 a second. Sustained throughput changes by under 2%. No other value was tried, and none on a real network.

**Reads from another `state_dir`.** A developer (a model) found by reading that six tests queried a write from another `state_dir` at once, although only a shared one guarantees to see it. At a load average of 200, none of 218 such reads was stale. With pauses of one node for 100 to 240 ms, 3 of 121 were. These tests now read the current state first (`User.refresh_state`), and their assertions are unchanged.

**An eighth worker.** In a run of 1,146 s on a loaded machine, seven workers were busy for 92% of the time, and the files with few slow tests ran last. In a simulation with those durations, starting these files earlier saves 3%, and an eighth worker 11% more. Seven workers' networks had at most 12,300 threads.

**A test that needed a slow machine.** A full run failed `test_refused_join_is_not_requested_again` once the machine became idle. It waits for two refusals in the nodes' logs, which by default have only slow queries, and a refusal then takes about 0.7 s. Its nodes now log every query, so it also counts a fast repetition.
