# A flood of small jobs kept out a large script

**Found by** an independent test of the fair shares of the log. It came with them, and is in no release.

**Cause.** A proposal waited until every busy user had had as many bytes. It was turned away before that, and its retry began at the back.

**Fix.** An idle user's first proposal waits for at most 16 KiB of each other user. Those behind it are charged in full.

**Test.** `test_a_lone_large_script_does_not_wait_for_as_many_bytes_of_every_flood`.
