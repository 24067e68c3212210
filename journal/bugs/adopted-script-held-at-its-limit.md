# Every script that a restore had adopted was held at its time limit

**How it showed.** After [a fix](restored-job-fails-while-it-runs.md), a script that ran on through a restore was held when it
later reached its limit, and its dependents never ran. An independent tester of that fix found it, before it was released.

**The cause.** The new rule asked only whether the job came from a backup.

**The fix.** It also asks whether the stop had begun in that backup.

**The test.** `tests/scheduler/core/test_restores.py`: `test_but_not_a_script_that_reaches_its_limit_after_the_restore`.
