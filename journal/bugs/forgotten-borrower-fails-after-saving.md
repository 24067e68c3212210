# A borrower that a restore forgot failed after it had saved

**Superseded.** Such a job now [runs again](../adopting-forgotten-jobs.md#running-a-forgotten-job-again), and the excuse and its tests are gone.

**How it showed.** A whole fault run (seed 953417, commit 8437c9ae) said twice that a job "was told to save, and is said to have failed" (P13).
Both were stoppable borrowers of three servers. The times are the records' monotonic seconds.

| cluster | backup begun | submitted | evicted | restore begun | its stop |
| --- | --- | --- | --- | --- | --- |
| 4 | 20085.1 | 20104.5 | 20106.0 | 20106.1, the second of that backup | saved |
| 16 | 20143.5 | 20144.0 | 20146.9 | 20148.2 | saved |

Each saved and was queued again. The restore forgot it, its tickets brought its attempt back, and it failed with
"job N needs the accelerators it borrowed, and a restore forgot what it needs to run again".

**The cause.** The checker lacked a rule that the runbook has had since ec42eb64: a job that was submitted after the backup is not requeued, and fails.
A ticket has neither the environment nor the script, so holding the job would offer a release that cannot work. The same run passed at 512f0ab1,
before the steady load had borrowers, which are told to save at any time.

**The fix.** The product is unchanged. The promises and the page on loans now state the exception. The checker allows a failure after an order to save
only if the answer gives that reason, the job was submitted between a backup and its restore or recovery, and the answer came after that.
It now also reports any job, stopped or not, that gives this reason without those facts. The rest of P13, and `saves`, judge such a job as before.

**What is left.**

- The records have the time at which a backup began, and not its position. So a job that is submitted while the backup is taken counts as forgettable,
  as it does for `restores`.
- A stop that comes back from a ticket is dated at its return, and is shown as having taken 0 s. These two took about 0.6 s.
- Tickets that held the script and the environment would let such a job be held and released. That was not tried.

**The tests.** `tests/faults/test_forgotten_stops.py` has eight histories that must be reported, and two that must pass.
