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

Still open: there can be exponentially many, and beyond 64 only the largest are kept, so a job may wait though
some other set of racks would do. That takes many racks that have each lost different spines. Finding the
best set is the clique problem, so no bound on a round's work can cover every case.
`test_however_many_such_sets_there_are` shows it, and is expected to fail.

`tests/scheduler/queueing/test_features_together.py`: `test_a_job_is_put_only_on_racks_that_share_a_spine`,
`test_a_job_starts_on_any_racks_that_all_reach_each_other`,
`test_a_job_whose_only_servers_are_in_a_rack_that_is_cut_off_has_a_latest_start` and
`test_the_first_job_keeps_nobody_from_a_rack_that_it_cannot_reach`.
