# After a restore, a give-up dropped records that a backup held

**How it showed.** The history was lost on the day of a restore. A backup of that day brought back none of the jobs since. An independent
test of the fixes found it.

**The cause.** [A fix](forgotten-records-fill-a-gap.md) wanted a mark to confirm such records, and a day had only its last.

**The fix.** The first mark after a restore is kept too. At first that brought the older bug back, since the fork was put at the last stored
record, and those still in the state are common to both histories. It is now put after them.

**The test.** `test_a_backup_of_the_day_of_a_restore_is_known_for_this_history_s` in `tests/scheduler/history/test_in_the_state.py`.
