# Snapshots that keep up, and a start in three processes

## The problem

At 100,000 servers with 200,000 waiting jobs, nothing started for 44 s after all replicas were killed. No snapshot was finished in eight minutes of load, and running replicas loaded a second state five times.
[The earlier page](starting-at-peak.md) had made each step cheaper. The steps still followed each other, on one thread.
