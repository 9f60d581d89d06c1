# N97: After a latency spike, one faulty leader caused gaps of 8 to 16 s

**Found by** an independent tester of 0.3.0 (a model).

**Symptom.** Four validators had 1.3 s of latency for 35 s. Afterwards one withheld its blocks, and each of its views stopped the chain for 8 s, throughout the 100 s that were measured.

**Cause.** The timeouts had grown fourfold, and were halved only once every 2 to 4 minutes.

**Fix.** The view timeout falls as soon as `2f + 1` leaders' views are fast again. If it must grow again within 4 minutes, it next falls only once a leader has used it up twice, since each growth causes a gap too.

**Runs.** In that set-up the longest gap after the spike was 4.5 s, as without a spike. After a second spike there was one gap of 8 s.

**Tests.** `view_timeout_falls_as_soon_as_a_latency_spike_ends` and `recurring_spikes_keep_the_scale_until_a_leader_exploits_it`. In both, the timeouts did not fall before the fix.

**Cost.** The second of two spikes stalls the chain as the first did. A leader that is already faulty when a spike ends can still cause one long gap, or two after repeated spikes.
