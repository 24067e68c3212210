# `hocket issue server` guessed numbers when the scheduler had refused the operator

**How it showed.** With revoked credentials it said that no scheduler answers, and numbered servers as in the cluster file, which
may be out of date. An independent tester of the operator's tools suspected it from the code.

**The cause.** Any error was taken for a site that has not started yet.

**The fix.** After a refusal it asks for the numbers. Later a replica that only had no leader was still taken for none, so now it asks whenever any replica listens.

**With every replica down** it still went by the file, since the folder cannot tell a site that has run from a new one, whose servers are issued by name before any
replica starts. A note of a scheduler's first answer would not do, as the site may only ever be operated from other folders. So `hocket init` lists its servers in `unissued.toml`, and a name
goes by the file only while it is in that list under the same number. It leaves the list when it is issued, and the list is deleted when a scheduler answers for a name.

**The tests.** `tests/cli/test_issuing.py`.
