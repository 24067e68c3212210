# A dead step's output spoilt a later step's file

**How it showed.** An `srun -o rows.csv` was killed and run again. At the job's end the first step's lines were added to the second's file.
Also, `srun -n192 -o FOLDER/%t.out` with a long folder was refused as too large. An independent test of the fixes found both.

**The cause.** The fix in `steps-last-lines-miss-the-file.md` gave each task the paths of its files, and its shim added to them by name, long afterwards.

**The fix.** That fix is undone for `srun`'s own `--output` and `--error`. The job's files are named once for the step.

**Still open.** As in 0.3, such a file lacks what `srun` never took. The server's log has it, and the status says `Lost output`, so a spoilt file was worse.
The inode cannot tell the steps apart, since emptying a file keeps it.

**The tests.** `test_a_killed_step_adds_nothing_to_the_file_of_a_later_one` and the next in `tests/slurm/test_running_scripts.py`.
The second case of `test_its_own_server_adds_that_output_to_the_file` in `tests/end_to_end/test_ending_steps.py` is expected to fail.
