# `why` said for hours that the planner had yet to look

A small job waited beside an idle server that was kept for the first job. `why` said that it waited for the
planner to look at it, or named a job that had long started.

Reasons were noted on the side while jobs were chosen, and never cleared. The head got none if no place was on
offer. For a job that a quota held back, the claims were worked out again by age, though fair share orders
them otherwise.

Only a refused place is noted, and that is cleared at each choice. Every other reason is worked out when it is
asked for, from the promise, the head and the claims on quotas as they are. It costs nothing.

`tests/scheduler/queueing/test_features_together.py`:
`test_why_names_the_job_for_which_the_only_idle_server_is_kept` and
`test_why_blames_the_quota_in_the_order_of_fair_share`.
