# A script whose `srun` outlasts a cut is not restarted

**How it showed.** A sound `--requeue` script with `srun` in the foreground failed for good after its second server was cut off for 40 s,
in 3 of 4 runs. An independent tester of [another fix](cut-off-script-is-not-restarted.md) found it. Any such script fails if its
trainers give up in a cut of under about 21 s: 6 s to notice a silence, and the 15 s for which it may be an agent's restart.

**The cause.** The trainers give up, but `srun` waits for the task that it cannot reach. So the script exits only as the cut ends, in a race with that
server's agent. If the agent is heard first, no server is silent, and the failure counts as the script's own.

**The fix.** Blaming any server that was silent a moment before would [restart scripts after their own failures](own-failure-runs-again.md), since the log has
the same for an agent that was away. So `srun` now reports the servers that it could not reach, and both must agree.

**The test.** `tests/end_to_end/test_cuts.py`.
