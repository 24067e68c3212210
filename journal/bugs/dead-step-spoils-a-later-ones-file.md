# A dead step's output spoilt a later step's file

**How it showed.** An `srun -o rows.csv` was killed and run again. At the job's end the first step's lines were added to the second's file.
Also, `srun -n192 -o FOLDER/%t.out` with a long folder was refused as too large. An independent test of the fixes found both.

**The cause.** The fix in `steps-last-lines-miss-the-file.md` gave each task the paths of its files, and its shim added to them by name, long afterwards.

**The fix.** That fix is undone for `srun`'s own `--output` and `--error`. The job's files are named once for the step.

**The later fix.** That left such a file without what `srun` never took. Now `srun` leaves a mark beside the file, and a later one that empties it removes the mark.
The shim adds only to a marked file, and expands one pattern for all tasks. The inode alone cannot tell steps apart, since emptying keeps it. Nor can the file's date,
since other tasks write too, and NFS 3 has no extended attributes. A file that the shell empties keeps its mark, and is added to as by any writer that has it open.

**The tests.** `test_a_killed_step_adds_to_its_file_unless_that_was_written_anew` and the next in `tests/slurm/test_running_scripts.py`,
and `test_its_own_server_adds_that_output_to_the_file` in `tests/end_to_end/test_ending_steps.py`.
