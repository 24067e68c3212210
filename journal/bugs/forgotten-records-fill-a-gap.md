# Records that a restore had forgotten came back into the history

**How it showed.** After a restore, all disks lost their history. A later backup from before the restore was given to `restore-history`, and
the rest was given up. A job that was then cancelled showed as succeeded. An independent test of the operator's tools found it.

**The cause.** Older records were taken for this history's unless a day's mark contradicted them.

**The fix.** The state notes where each restore forked the history, and beyond that a mark must confirm the records. Demanding that
everywhere would give up as much as a day of sound records for one damaged one. Now that happens only just after a restore, or between two
gaps.

**The test.** `test_nor_do_those_that_a_restore_may_have_forgotten` in `tests/scheduler/history/test_coming_back.py`.
