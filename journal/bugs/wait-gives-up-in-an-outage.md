# `hocket wait` gave up in an outage

**How it showed.** A wait that began during an outage exited with 69 after 15 s, and one whose `--timeout` ran out
during it gave 69 and not 124.

**The cause.** Only the second and later reads of a wait had its ten minutes of patience, and none looked at the
deadline when it failed.

**The fix.** Every read of a wait, those for its filters too, goes through `Client.read_through_outage`, which raises
`StillRunning` if it was the deadline that ended it.

**The test.** `test_a_wait_that_begins_in_an_outage_outlasts_it` and `test_a_timeout_in_an_outage_is_a_timeout`, in
`tests/cli/test_outages.py`.
