# A script whose srun finishes unsignalled during a stop is ended

**How it showed.** An independent tester ran a stoppable `srun train && publish` whose tasks had no handler, and finished just
after the time limit. The job failed, though the same script without `srun` succeeds, as [stops](../../docs/stops.md#time-limits)
says that both should. With `--requeue-at-limit` the stop is shown as `unstarted` and the tasks run again, and the job fails if
that happens twice in a row. After any other stop it runs once more. It shows on one server too, and with `exec srun`.
It is older than [the wait of a script's other servers](late-script-loses-its-time-limit.md): the last release does the same.

**The cause.** The first shim holds a script as soon as it finds an `srun` in it, since tasks may be signalled on any server.
From then on `Save.has_begun` is true, so the script is ended once `srun` has left. Each server knows only whether it
signalled its own tasks. The scheduler learns that none did when the script is already gone.

**What was tried.** The scheduler cannot call such a job succeeded, since the rest of its script never ran: nothing was
published. So the script has to go on.

1. Each shim told `srun` whether a step's processes had all exited with 0, unsignalled, and `srun` told the first shim, which then let the
   script go. That passed this page's test, but [failed jobs that used to run again](script-let-go-fails-its-save.md), and was undone.
   It also did not help a script with an `EXIT` trap, which was signalled in the middle of publishing.
2. On top of that, a script that had been let go was reported as `no_trainer` unless a trainer was found below it. That mended a trap
   and a slow next command. But a trainer that starts after the `srun`, and has nothing to save yet, still made the stop `failed`.

**Why it is open.** `srun train; publish` and `srun stage; train` look alike when `srun` leaves. The first should go on. The second
should be ended, or its trainer starts with only the rest of the save limit, and is signalled at once. To call whatever follows `unstarted` would
hide a save that really broke, and would still cut a slow `publish` in half. As it is, the fault costs a run, or fails a job that has
passed its time limit, and shows no unfinished work as done.

**Closed later** by [one procedure for every end](../one-procedure-for-every-end.md). The test is `test_a_script_goes_on_after_an_srun_that_finishes_unsignalled`.
