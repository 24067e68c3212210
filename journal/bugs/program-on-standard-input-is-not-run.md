# A program on standard input was not run

**How it showed.** `hocket submit python - <<END` succeeded, and ran nothing. It was a lead from an independent test of the clients.

**The cause.** A job's input is `/dev/null`.

**The fix.** `hocket submit` refuses Python or a shell that has no program but its input. Refusing any piped input would break `while read; do hocket submit ...`.

**The test.** `test_a_program_on_standard_input_is_refused` in `tests/cli/test_nothing_ignored.py`.
