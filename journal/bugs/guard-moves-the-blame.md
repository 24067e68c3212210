# The guard made a job blame the wrong rank

One trainer under `set -e` crashed with 7, and its peer then with 1. The job often failed with 1. An independent tester of the guard found it.

The guard kept a script stopped whatever its trainer's exit code, so the first to fail was whichever had the other shims' word first.

Now the shim reads the code from the signal at which the wrapper is stopped, and lets it go on at once if its child has failed. A code of 128 plus the warning's
signal or SIGTERM is no failure here, since many trainers save and leave with it.

**The cost.** After a shutdown without the jobs' unit, `train; publish` goes on if its trainer crashes, as it does after any crash.

Tests, in `tests/end_to_end/test_guard.py`: `test_a_script_whose_trainer_has_failed_waits_for_nobody` and the one after it.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_guard.py`.
