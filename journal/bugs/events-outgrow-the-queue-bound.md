# A job's events were not counted towards its size

A search for other instances of the wide letters found it: after 50 trivial changes, a job that is counted for
1.3 kB held 4 kB more.

A job's size was fixed when it was submitted, and its user can add events to it at will.

Events beyond the first five count towards the size, in the queue and in the history. The jobs of a user who
holds 150 MB keep only their last five, and an array keeps ten. So the history holds fewer jobs that had many
events.

`tests/scheduler/core/test_fair_bounds.py::test_a_jobs_events_are_counted_and_cut_short_when_its_user_holds_a_whole_share`.
