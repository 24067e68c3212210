# A script whose server was cut off was not restarted

**How it showed.** After [a fix](own-failure-runs-again.md), a sound `--requeue` script failed for good if its second server
was cut off for 40 s, and its healthy server was blamed. An independent tester of that fix found it, before it was released.

**The cause.** The cut made the first server's trainer give up. No task was lost, so that counted as the script's own failure. The
log does not show whether a machine was out of reach, or only its agent.

**The fix.** A server that was silent for over 15 s keeps the blame, as before. A script whose trainers give up within a shorter
cut still fails, and so may [one with `srun` in the foreground](srun-outlasts-the-cut.md). The shims know which of their peers answered, but telling
the scheduler needs a new agent protocol, which was not built.

**The test.** `tests/scheduler/core/test_order_of_exits.py`: `test_or_if_that_was_away_for_long_enough_to_have_caused_the_crash`.
