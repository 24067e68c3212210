# After a power cut a finished job's log was empty, and shown as complete

An independent check cut the power of servers whose disks lose what was not synced. Jobs that had finished then had
empty logs, with no notice. After a full disk it had also seen holes in logs with none.

Nothing ever synced a log. And a write that failed was forgotten, so the offsets closed over the hole.

A shim now syncs its logs before it reports the exit, and waits up to a minute for that, or 5 s once it has been told to
stop. Offsets count what a disk did not take, so `hocket logs` shows each gap, and the job's status shows the loss. It
costs three or more syncs at the end of a task that printed anything. Logs also keep one more segment, so that the
promised 64 MiB is the least and not the most.

`tests/agent/shim/test_lost_output.py`: `test_logs_are_on_the_disk_before_their_copying_ends`,
`test_what_a_full_disk_did_not_take_shows_as_a_gap_and_costs_nothing_earlier` and
`test_a_log_keeps_at_least_what_is_promised`.

A review found that a log which a power cut had cut short in mid-run, or which came from an old disk, still had no
notice. A shim now seals the log's folder with an empty file once it is synced, and `hocket logs` says that the end of a
log without that may be missing. It costs one more sync, and a new field in a log's chunk and page. The tests are
`test_a_log_from_an_old_disk_is_not_taken_for_whole`, in that file, and
`test_the_log_of_a_lost_task_says_that_its_end_may_be_missing` in `tests/slurm/test_outcomes.py`.
