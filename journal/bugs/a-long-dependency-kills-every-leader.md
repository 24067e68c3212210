# A long dependency on a set killed each leader in turn

**Found by** an independent test of the core. One valid submission ended the leader's process, and then its successor's.

**Cause.** The API added the set's other parts to a dependency of nearly 8,192 letters, past its bound. Nothing read the command back until the leader decoded its own entry, and nothing caught that error.

**Fix.** A dependency that would be too long is written without its repeats, which always fits. For the kind, `Proposals.propose` decodes every command with the log's own type, and refuses one that fails or that etcd would not take. A prototype measured 1 µs for a decision, 5 for a report and 60 to 95 for a submission.

**Tests.** `tests/scheduler/api/test_whole_sets.py` and `tests/scheduler/replication/test_proposals.py`. `tests/scheduler/generated/longest.py` sends the longest value of every field.
