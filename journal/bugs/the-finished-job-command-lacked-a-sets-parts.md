# The `finished_job_command` lacked a set's parts

**Found by** an independent check of the promises, which compared what the command heard with `hocket status --json`. Release 0.5 had weakened the manual to match.

**Cause.** The announcer built the record from the job alone, and the status from the job and its set.

**Fix.** Both call `with_its_set`. If a sibling's record cannot be read, the job is told later, as for its own.

**Test.** `test_a_part_is_told_with_its_set` in `tests/scheduler/history/test_announcer.py`.
