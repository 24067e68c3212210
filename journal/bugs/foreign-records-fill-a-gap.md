# Another site's records fill a gap in the history

This was a known issue. Records beside a gap were checked only against the state's daily links. So if a gap lay within one day,
`restore-history` of another site's backup filled it, and giving up adopted those jobs.

Such a run does not follow from the site's own record before it, and `Database.rest_before` now passes it over for that. If the site has
lost everything, and the backup is shorter than its first day, nothing is left to compare with. It is then adopted, since refusing would
also refuse the site's own first backup.

`test_another_site_s_records_fill_no_gap` in `tests/scheduler/history/test_coming_back.py` shows it.
