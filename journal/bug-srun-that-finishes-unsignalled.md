# A script whose srun finishes unsignalled during a stop is ended (open)

**How it showed.** An independent tester ran a stoppable `srun train && publish` whose tasks had no handler, and finished just
after the time limit. The job failed, though the same script without `srun` succeeds, as [stops](../docs/stops.md#time-limits)
says that both should. With `--requeue-at-limit` the stop is shown as `unstarted` and the tasks run again, and the job fails if
that happens twice in a row. After any other stop it runs once more. It shows on one server too, and with `exec srun`.
It is older than [the wait of a script's other servers](bug-late-script-loses-its-time-limit.md): the last release does the same.

**The cause.** The first shim holds a script as soon as it finds an `srun` in it, since tasks may be signalled on any server.
From then on `Save.has_begun` is true, so the script is ended once `srun` has left. Each server knows only whether it
signalled its own tasks. The scheduler learns that none did when the script is already gone.

**Why it is open.** The scheduler cannot call such a job succeeded, since the rest of its script never ran: nothing was
published. The shim would have to let the script go on, and may do that only on every server's word that it has signalled
nothing, for each of the script's steps. No message carries that word, and without it a script could publish half a model. That
change has not been tried. As it is, the fault costs a run, and shows no unfinished work as done.

**The test.** `test_a_script_whose_tasks_finish_unsignalled_goes_on_and_succeeds` in `tests/slurm/test_outcomes.py` is expected
to fail.
