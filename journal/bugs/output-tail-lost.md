# A slow disk lost the end of a job's output, in silence

The disk of a job's `--output` stalled for 15 s as it printed its results and exited. It succeeded, and those lines were
in neither the file nor the log.

All output passes through `tee`, which the shim took for a leftover of the job's and killed after the grace period.

The shim now knows its `tee` processes, and kills them last. After a job's own success it waits for them until the time
limit or an order to stop. If one is killed or fails, the job's status says so, and so does the end of its log. So a
hung disk now holds a finished job's slots. An exit, a job's record and its status have new fields for the loss.

`tests/agent/shim/test_lost_output.py`: `test_a_finished_job_waits_for_the_disk_of_its_output` and
`test_a_stop_ends_that_wait_and_the_loss_is_reported`. `tests/slurm/test_outcomes.py`:
`test_lost_output_is_shown_in_the_status_and_the_log`.

A review found that the file was not synced before the job was shown as succeeded, and that a hung disk held a finished
job with no time limit for ever. The shell around `tee` now stays to sync the file, which costs a process and two syncs
for each file. The wait ends after 15 minutes, and the loss is then reported. The tests are
`test_the_copier_of_an_output_file_syncs_it_and_says_if_it_could_not` and
`test_that_wait_has_an_end_though_the_job_has_no_limit`, in `tests/agent/shim/test_lost_output.py`.
`srun` syncs its own files too: `test_srun_syncs_its_own_output_files`, in `tests/slurm/test_outcomes.py`.
