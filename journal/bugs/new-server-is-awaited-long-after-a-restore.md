# On a site that was ever restored, each new server counted as unheard

**How it showed.** Until its agent called, `hocket doctor` said that releases wait for it, and a mistyped server could not be removed. An independent test of the operator's tools saw it.

**The cause.** Every added server might be one that the backup lacks, and nothing ended that doubt.

**The fix.** Once all servers have reported and the operator has run `hocket trust-keys`, a new server is still asked what it ran, but nothing waits for it.

**The test.** `test_a_new_server_is_not_awaited_once_the_restore_is_settled` in `tests/scheduler/core/test_restored_rules.py`.
