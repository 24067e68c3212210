# A job was placed on racks with no path between them

Two racks had each lost the cable to a different one of two spines, and the planner was told of both. A job
was started across them. Also, with a rack cut off, a first job that excluded other servers had no latest
start, and small jobs were kept from that rack for a job that could not use it.

Each rack was asked alone whether it had any link, and all that had were taken to reach each other. The
promise chose between those racks and a lone one before it looked at the job's exclusions.

The planner works out islands: sets of racks in which every pair shares a working spine. Every policy places a
job within one island or one rack. The promise counts on the one that limits free soonest, and the others are
open to all jobs. At first a few islands were grown greedily, and a review showed that this missed one of
four. Now all are listed, up to 64. With 1,000 racks and half of all links down that takes 0.8 s.

There can be exponentially many, and at first a job waited for good if none of the largest 64 would do. Now the others
are searched, for each of the foremost jobs: for enough idle servers, for enough usable ones, and for enough that are free
by its latest start. A round does a bounded part of that, and the next goes on from there, so an island that would do is
found in the end. It is the clique problem, so in the worst case that takes exponentially many rounds. It costs
nothing with 64 islands or fewer.

`tests/scheduler/queueing/test_features_together.py`: `test_a_job_is_put_only_on_racks_that_share_a_spine`,
`test_a_job_starts_on_any_racks_that_all_reach_each_other`, `test_however_many_such_sets_there_are`,
`test_a_job_whose_only_servers_are_in_a_rack_that_is_cut_off_has_a_latest_start` and
`test_the_first_job_keeps_nobody_from_a_rack_that_it_cannot_reach`. Also `tests/scheduler/queueing/test_many_islands.py`.
