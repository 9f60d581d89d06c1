# An honest sequencer that led several lanes was replaced in an overload

**Found by** a developer (a model), once, on [pinned cores](../pinned-networks.md).

**Symptom.** One node led four stream lanes, took 34 s for a chunk, and was replaced. In simulation, four lanes with one sequencer and a chunk of 16 s each were not saved within 180 s, although their work takes 64 s.

**Cause.** Candidates allowed the time of one lane's chunk, although all lanes share the sequencer's processor.

**Fix.** That allowance is multiplied by the table's stream lanes that wait for the same sequencer, up to 240 s. Lanes of other tables do not count, since a faulty sequencer could write to its own.

**Cost.** A faulty sequencer that reports a pending chunk can delay a table's writes that many times longer, while they wait in several of its lanes.

**A second case.** Ten simulated nodes with `f` = 3 got ten times one lane's capacity for 30 s, and three of eight lanes still replaced their sequencer. It had [two further causes](../flow-control.md#keeping-a-busy-sequencer).

**Tests.** `stream_lanes_that_share_the_processor_of_their_sequencer_keep_it` fails without the fix. `a_network_far_beyond_its_capacity_keeps_all_sequencers` covers the second case.
