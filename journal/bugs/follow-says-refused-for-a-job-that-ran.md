# `submit --follow` called a job that ran a refusal

**How it showed.** When the job's server died, it printed "it changed nothing" and exited with 69, which tells a
script to submit again.

**The cause.** The failure to read the log passed up as the failure of the whole command.

**The fix.** A log that is out of reach gets a note, and the command exits as the job did. Any other failure after the
acknowledgement gives the job's number and exits with 75 (`submitted` in `client/errors.py`). Arrays, `hocket shell`
and `sbatch --wait` had the same fault.

**The test.** `test_following_a_job_whose_log_is_out_of_reach_exits_as_the_job_did` and
`test_nothing_after_an_acknowledgement_passes_for_a_refusal`, in `tests/cli/test_outages.py`.
