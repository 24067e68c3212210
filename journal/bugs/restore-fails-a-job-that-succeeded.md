# A restore turned a success into a failure

**How it showed.** A job of one server ran at the backup, and then succeeded. After the restore it had failed, and its
`afternotok` job was let run. An independent test of the running system found it.

**The cause.** Agents remembered only the successes of gangs, and only 16, since each registration listed them all.

**The fix.** They remember their last 2,000 of any kind, and list only those that the log has as running. An older one, or one
whose record went with the agent's disk, still counts as lost.

**The test.** `test_it_tells_of_any_success_that_the_log_lacks_and_of_no_other` in `tests/agent/core/test_state.py`.
