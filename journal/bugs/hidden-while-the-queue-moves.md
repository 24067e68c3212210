# A job was passed while the queue followed a change

For a few rounds after a change of the calendar in a long queue, a lower priority could take a job's room, or a later job could become first. We found it by reading the promises against [the new design](../the-front-of-the-queue.md), which had caused it.

Jobs move to their new lines a few thousand in a round. One that had yet to move was hidden behind 30 that had just been shut out.

While jobs move, no job starts below the highest priority that may be hidden, and none becomes first. That costs lower priorities some seconds. If changes never cease it ends after a minute, since they would otherwise never start.

`tests/planner/test_long_queues.py`: `test_a_lower_priority_does_not_take_the_room_of_a_job_that_has_yet_to_move` and the three after it.
