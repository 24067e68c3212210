# Another site's records fill a gap in the history

This was a known issue. Records beside a gap were checked only against the state's daily links. So if a gap lay within one day,
`restore-history` of another site's backup filled it, and giving up adopted those jobs.

Such a run does not follow from the site's own record before it, and `Database.rest_before` now passes it over for that.
`test_another_site_s_records_fill_no_gap` in `tests/scheduler/history/test_coming_back.py` shows it.

If the site had lost everything, and the backup was shorter than its first day, nothing was left to compare with. The state now keeps its very first mark too,
which every backup of its own reaches. Counting the birth as a fork was the first idea. It would also refuse the site's own records after a gap, wherever no mark confirms them.
`test_a_site_that_has_lost_all_its_records_knows_a_backup_of_its_first_day` is in `tests/scheduler/history/test_in_the_state.py`.

**What stays open.** A site that stored its first records under 0.3 has no such mark. Nor does the mark help if the other site's backup lacks its own first records,
and all that it has falls between two of our marks. `tests/scheduler/history/test_gaps.py` has the expected failure.
