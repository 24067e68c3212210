# Sets and `--no-kill` across a restore

**The problem.** A reader played every end of a set of two against three ages of backup and both orders of reports. 30 of 144 cases were wrong,
and in 3 a running part was killed. With `--no-kill` and one lost server, 36 of 72 were wrong, and in 12 the running script was killed.

| cause | mend |
| --- | --- |
| A part that a restore holds looked like one that had not begun, so another's cancellation called the set off. | A restored part may have begun. Its set's end passes it over until it is adopted or known to run nowhere, and it then looks at the finished parts itself. |
| The ticket had the order to stop, but not that the set had succeeded or failed. | The ticket has `set_end`. |
| A part that failed only by its set's end ended the set again, and so cancelled a script that was held. | Only a part's own failure ends its set. |
| An adopted script's lost task had never been seen to start, so the job stayed `starting`, or failed. | Adoption waits for the script's server. The script begins last, so its start proves all the others'. |

**Not chosen:** noting the set's end on the held part. A part that the backup lacks has no record to note it on.

All 216 cases are now in `tests/scheduler/core/test_sets_across_a_restore.py`. Not played: a backup that was taken while such a script was still starting.

## A second try

2,500 random pairs of runs, with and without a restore, then found three more.

- A component ran for ever after its script had succeeded, since `settle` skipped the look at finished parts when a sibling changed in the same entry. It now looks whenever any part is restored.
- A part that crashed after a restore was held, and left the others running, so nothing could be released. They are now held with it, if they were placed with it.
  The first form of that rule also followed a component's time limit, and killed a sound script in 7 runs. It now follows only a failure.
- A held part that had run showed as cancelled when its set failed. It now fails.

One of the 2,500 still differs: a component that had run out of time shows as cancelled, after its script was cancelled.

The stream then caught a fault of the first mend, on seeds 8002, 10006, 11000 and 12013: a set that had never begun lost a part to a cancellation while it was held, and the rest began after their release.
A cancellation now waits for the doubt to end. It calls the set off unless some attempt is found. The checker was not changed, and 80 fresh seeds of restores with sets pass.
