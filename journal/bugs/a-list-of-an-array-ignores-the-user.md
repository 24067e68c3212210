# A list of an array's elements ignored `--user`

**Found by** an independent test of the core. The history gave the right answer, and the state did not.

**Cause.** The filter by user was left to an index, which an array's list does not use. It is now in `_matches`, which all of the state's sources end with.

**Test.** `tests/cli/test_listing_jobs.py`.
