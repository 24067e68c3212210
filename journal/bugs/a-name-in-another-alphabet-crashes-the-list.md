# On a Latin-1 terminal, one job's name ended `hocket jobs` in a traceback

**Found by** an independent test as a new user.

**Cause.** Standard output was strict. Where it is not UTF-8, the entry point of all commands now has it replace such letters.

**Test.** `tests/cli/test_listing_jobs.py`.
