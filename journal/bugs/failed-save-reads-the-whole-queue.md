# A failed save unpacked every queued job of its recipe

A review noted that one entry could unpack a user's whole queue, on every replica. A test showed that the work
grew with the queue.

Whenever a recipe's failed save came or went, the planner was told about each job of that recipe, again for
each such change in the entry.

It is told once at the end of the entry, about the placed jobs and the first 1,000 queued ones. It hears of
any other stoppable job as that is placed. One pass over the queue remains, which reads no spec.

`tests/scheduler/core/test_stops.py::test_a_failed_save_reads_few_of_a_long_queue_and_the_rest_as_they_start`.
