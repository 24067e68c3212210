# A quoted `#` hid a script's launcher

**How it showed.** After `echo "run #1"`, or an apostrophe in a here-document, `mpirun` was started for each accelerator. An independent test of the clients found it.

**The cause.** Comments were cut before quotes were read, so a quote stayed open and ended the search.

**The fix.** They are read together. A here-document that leaves a quote open is no script, and is left out.

**The test.** `test_only_a_launcher_that_the_shell_gives_a_program_counts` in `tests/client/test_scripts.py`.
