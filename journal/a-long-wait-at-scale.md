# A job that waited 198 s in the scale benchmark

In `bench/run scale --servers 12000 --seed 848235` one job's wait was 198 s, where the 99th percentile was 0.4 s.
The benchmark submits for 30 s, waits 180 s more, and counts a job that has not started with its wait so far.
So that job had most likely not started at all.

The planner alone was given the benchmark's cluster, filled from that seed, and then 30 streams of 600 jobs of
its traffic, on simulated time. Five of the 18,000 jobs waited for over 2 s: 99, 734, 1,951, 1,953 and 1,955 s.
They were the only five that were larger than a rack, with 32 or 64 servers. The 1,200 idle servers were
scattered, and `why` said of each that it waited for a better place, since the one on offer would cost it
15% to 31% of its time. Each started by itself, within the quarter of its expected run that
[rule 5](../docs/planner.md) allows.

So this is the planner's intended patience, and nothing was changed. The very job was not seen again, since the
benchmark's draws depend on timing, and the imitation of that seed's stream had no job so large. About one run
in six has one.
