# A script whose lines end in CR ran nothing

**How it showed.** It began with a comment, and succeeded. An independent test of the clients found it.

**The cause.** All of it was one line.

**The fix.** In a script with no LF, each CR ends a line.

**The test.** `test_a_script_whose_lines_end_in_cr_alone_is_run` in `tests/slurm/test_running_scripts.py`.
