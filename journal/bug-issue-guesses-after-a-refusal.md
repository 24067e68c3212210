# `hocket issue server` guessed numbers when the scheduler had refused the operator

**How it showed.** With revoked credentials it said that no scheduler answers, and numbered servers as in the cluster file, which
may be out of date. An independent tester of the operator's tools suspected it from the code.

**The cause.** Any error was taken for a site that has not started yet.

**The fix.** After a refusal it asks for the numbers.

**The test.** `tests/cli/test_issuing.py`.
