# A set that could not start preempted for ever

An independent test of the queue found it. A set with a part in each of two pools, and a quota for one, stopped another tenant's training once in each `--min-run`. Each group was queued as a plain job, and nothing knew of the others. Such a group also became first, and had servers gathered for it.

A group of a set that has several is now *tentative*, and no job is stopped for it. The quota is checked for all groups before any is queued. The cost: such a set no longer preempts stoppable jobs, even where it could start. `journal/deciding-a-set-whole.md` says why.

`tests/scheduler/queueing/test_sets_decided_whole.py`: `test_a_set_stops_nobody_for_one_pool_while_it_cannot_start`, `test_no_servers_are_gathered_for_a_set_that_its_quota_cannot_hold`.
