# No backup could undo a second `give-up-history`

**How it showed.** On a site that had once given up a gap, `restore-history` brought back no job of a later one. An independent test of the
operator's tools found it.

**The cause.** The later hole covered the older, which was then dropped as needless. So the later could close only if the older's records
came back too.

**The fix.** A hole within another stays.

**The test.** `test_they_do_so_too_after_an_older_gap_was_given_up_for_good` in `tests/scheduler/history/test_coming_back.py`.
