# When a recipe saved again, only 1,000 of its queued jobs were let back in

It was a known issue. The rest waited for a maintenance to pass, though they could have saved and left for it.

One entry told the planner of only so many queued jobs, and of the rest as they started. That suffices after a
failed save, but a job that the calendar shuts out never starts. When a recipe saves again, the planner now
hears of all its jobs. That entry's work grows with their number.

`tests/scheduler/queueing/test_calendar.py::test_so_is_one_that_is_far_back_in_the_queue`.
