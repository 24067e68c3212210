# `issue` by name made a removed server's credentials

**How it showed.** After a server was removed and its name used again, `hocket issue server NAME` made credentials for the old
number. An independent tester of the operator's tools found it.

**The cause.** It took names from `cluster.toml`. Only `revoke` asked the scheduler.

**The fix.** It asks too. A new site has none, so after 3 s it goes by the file, and says so.

**The test.** `test_so_it_does_when_credentials_are_issued` in `tests/scheduler/test_revocations.py`.
