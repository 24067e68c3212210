# One row of `squeue` stood for unlike elements

**How it showed.** A held element, or one with its own limit or name, was shown like the first that waited. An independent test of the clients saw it.

**The cause.** All of an array's waiting elements were joined.

**The fix.** Only those are that have the same holds, name, limit and priority.

**The test.** `test_squeue_joins_only_the_waiting_elements_that_look_alike` in `tests/slurm/test_listings.py`.
