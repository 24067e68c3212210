# A slow save gave the room to a lower priority

Two jobs were stopped for an urgent one, and one took 35 of the 60 minutes that it was allowed. At 30 minutes
the emptied servers went to a job of the lowest priority, and the urgent one waited for days.

Every room was given up 30 minutes after its stops, though a save limit may be an hour.

The 30 minutes count from when the save limits of the jobs that leave the room have passed. The cost: servers
may stand idle for that much longer. The first job still takes a room at its latest start.

`tests/scheduler/queueing/test_features_together.py::test_a_room_is_kept_for_as_long_as_a_save_may_take`.
