# Nothing started after a change of the maximum delay, or of stops (mended in part)

Either made every replica brief a new planner, which takes seconds at 100,000 servers. It was a known issue.

The delay is now a fact that the feed tells. When stops are switched, the feed tells the view of each stoppable job again. A decision that was on its way is then judged by the validator like any other.

A change of pools, pods, the least run, early stops or the most flows still takes a briefing, since the planner's structures are built from those.

`tests/scheduler/planning/test_warm_followers.py`: `test_nor_for_a_new_maximum_delay` and `test_nor_when_stops_are_switched`. `test_nor_for_a_new_least_run` is expected to fail.
