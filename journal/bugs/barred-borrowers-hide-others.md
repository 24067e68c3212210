# Thirty barred borrowers hid one that could start

An independent test of the queue found it. Only the first 30 borrowers of each size were considered, even if a maintenance barred them all.

Borrowers now have lines by what the calendar closes to them, by how many servers lack their equipment, and by their grace to within a factor of two. The front that is considered is longer by as many lines.

`tests/scheduler/queueing/test_waiting_borrowers.py`: `test_borrowers_that_a_maintenance_bars_hide_no_short_one`, `test_borrowers_whose_grace_is_too_long_hide_no_other`.
