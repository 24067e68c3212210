# A new site's user was shown an old job's log

Under a new site on the same servers, Bob's job 1 was placed but never started. `hocket logs 1` printed what Alice's job
1 had written under the old site.

A request for a log named only the job's number and attempt, and the agent read whatever folder had that name.

`ReadLog` now carries the job's user and key, which is a change to the agent protocol. Each log's folder has an empty
file whose name is a hash of those two, and a log without the right one counts as missing. The agent puts that mark back
for a task that it holds, if the disk was emptied. Logs of jobs that ended under an earlier release have no mark. One
is shown if its job may have run there and its folder is younger than the submission, give or take 2 s of clock.

`tests/agent/test_inheritance.py`: `test_a_log_is_shown_only_for_the_submission_that_wrote_it`.
`tests/scheduler/api/test_api.py` checks that a replica sends both, and `tests/agent/test_upgrade.py` has logs with no mark.
