# A script's key could not be sent again

**How it showed.** `hocket submit --key K job.sbatch` was refused from a second login, or from a script's next attempt. An
independent tester of the clients found it.

**The cause.** The whole environment is part of the job, with `SSH_CONNECTION`, and the attempt's folder on the `PATH`.

**The fix.** On that refusal the client reads the key's job, and if only such variables differ, sends the submission with the
first's. The scheduler still compares all else. Any other variable may be a setting, so it makes another job, and is named.

**The test.** The two tests of keys in `tests/slurm/test_submitting.py`.
