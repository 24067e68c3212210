# A waiting set replanned a running job

An independent test of the queue found it. A group was started in its pool's planner only to note its place, and was given turns with its neighbours there. They got two new plans at each try.

A tentative place now holds only slots. The part is timed once the set has started, as merged parts already were, so it may run its first moments free.

`tests/scheduler/queueing/test_sets_decided_whole.py`: `test_a_place_that_is_only_noted_replans_no_running_job`.
