# `hocket issue server` guessed numbers when the scheduler had refused the operator

**How it showed.** With revoked credentials it said that no scheduler answers, and numbered servers as in the cluster file, which
may be out of date. An independent tester of the operator's tools suspected it from the code.

**The cause.** Any error was taken for a site that has not started yet.

**The fix.** After a refusal it asks for the numbers. Later a replica that only had no leader was still taken for none, so now it asks whenever any replica listens.

**Still open.** With every replica down, the folder cannot tell a site that has run from a new one, whose servers must be issued by name before any replica
starts. Never to go by the file would break those first steps of [Deploying](../../docs/deploying.md). The command says that it went by the file.

**The test.** `tests/cli/test_issuing.py`. Its `test_nor_if_every_replica_of_a_site_that_has_run_is_down` is expected to fail.
