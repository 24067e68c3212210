# Some ways to submit ignored the #SBATCH lines

**How it showed.** `hocket submit /bin/bash job.sbatch`, or a job file that named the script, ran it on every accelerator. An
independent tester of the clients found it.

**The cause.** The refusal knew only the words `bash` and `sh`, and was not asked of job files.

**The fix.** It is asked of the finished job, in its working folder, and sees through paths, a shell's options and `env`.
`--process-per` still runs a script as it stands.

**The test.** `test_no_way_to_submit_ignores_the_lines` in `tests/slurm/test_submitting.py`.
