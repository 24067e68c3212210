# A setting passed for a variable of the login

**How it showed.** A script's key, sent again with `WINDOW=10`, was acknowledged with the job that had `WINDOW=5`. An
independent tester of the fixes found it.

**The cause.** [The list of a login's variables](script-s-key-cannot-be-resent.md) had plain words and all of `TERM_`, and
covered values that were given as options too.

**The fix.** `WINDOW` counts only under `screen`, and of `TERM_` only the terminals' own. A value that the submitter gave,
and did not inherit, always makes another job. It costs nothing.

**The test.** `test_a_setting_does_not_pass_for_a_variable_of_the_login` in `tests/slurm/test_submitting.py`.
