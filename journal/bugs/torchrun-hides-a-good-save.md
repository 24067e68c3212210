# torchrun turned a good save into a failure

**How it showed.** All ranks saved and exited with 143, as the manual allows, and the stop was `failed`. An independent test of stops found it.

**The cause.** Only the launcher's code was read, which is 1 for any such exit.

**The fix.** A thread reads each rank's code as it exits, and pauses the launcher from the first such exit until the last. If the launcher collects a rank first, its code is unknown and the stop is not `saved`. At first an unseen crash passed for that doubt, since torchrun ends the other ranks by the accepted signal. A slow test showed it. Holding the launcher throughout would deny ranks its store.

**The test.** `test_ranks_may_leave_with_143_though_their_launcher_calls_that_a_failure` in `tests/agent/shim/test_ranks.py`.
