# After 2,000 released jobs on a server, a second restore let them run again

**How it showed.** The same backup was restored twice, and jobs that had run since their release could be released once more.
An independent tester of the operator's tools suspected it.

**The cause.** An agent lists 2,000 such jobs, and dropped the rest in silence. After a restart it knew only those that still had logs.

**The fix.** It says the highest attempt that it has left out (`untold_attempt` in `Status` and `Ledger`, which is new). No job from
before that attempt's restore is then released, so some that never ran must be submitted anew. A released job's log that is pruned
leaves an empty file in the agent's `released/`.

**The test.** `tests/scheduler/core/test_many_releases.py`.
