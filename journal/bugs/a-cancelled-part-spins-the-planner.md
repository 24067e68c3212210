# A set with a cancelled part spun the planner

An independent test of the queue found it. A set was to restart while a cancelled part was on a silent server. The view offered the other parts, and the validator, which still counted that part, dropped each start: over 100 entries a second.

The other parts now await that part, and are in no queue until it has finished. Letting the validator take the start was the shorter fix, but the parts would then hold their servers on standby for as long as the server is silent. A set of two parts did just that. The cost is one stored flag, and the set's standing.

`tests/scheduler/queueing/test_sets_decided_whole.py`: `test_a_set_that_restarts_is_in_no_queue_while_a_cancelled_part_is_stopping`.
