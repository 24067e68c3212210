# A job was placed on racks with no path between them

Two racks had each lost the cable to a different one of two spines, and the planner was told of both. A job
was started across them. Also, with a rack cut off, a first job that excluded other servers had no latest
start, and small jobs were kept from that rack for a job that could not use it.

Each rack was asked alone whether it had any link, and all that had were taken to reach each other. The
promise chose between those racks and a lone one before it looked at the job's exclusions.

The planner works out islands: sets of racks in which every pair shares a working spine. Every policy places a
job within one island or one rack. The promise counts on the one that limits free soonest, and the others are
open to all jobs. Islands are grown greedily, 16 at most, so with many different links down a job may wait
though some other set of racks would do.

`tests/scheduler/queueing/test_features_together.py`: `test_a_job_is_put_only_on_racks_that_share_a_spine`,
`test_a_job_whose_only_servers_are_in_a_rack_that_is_cut_off_has_a_latest_start` and
`test_the_first_job_keeps_nobody_from_a_rack_that_it_cannot_reach`.
