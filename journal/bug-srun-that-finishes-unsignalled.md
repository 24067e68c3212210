# A script whose srun finishes unsignalled during a stop is ended

**How it showed.** An independent tester ran a stoppable `srun train && publish` whose tasks had no handler, and finished just
after the time limit. The job failed, though the same script without `srun` succeeds, as [stops](../docs/stops.md#time-limits)
says that both should. With `--requeue-at-limit` the stop is shown as `unstarted` and the tasks run again, and the job fails if
that happens twice in a row. After any other stop it runs once more. It shows on one server too, and with `exec srun`.
It is older than [the wait of a script's other servers](bug-late-script-loses-its-time-limit.md): the last release does the same.

**The cause.** The first shim holds a script as soon as it finds an `srun` in it, since tasks may be signalled on any server.
From then on `Save.has_begun` is true, so the script is ended once `srun` has left. Each server knows only whether it
signalled its own tasks. The scheduler learns that none did when the script is already gone.

**The fix.** Each shim tells `srun`, with a step's end, whether its processes exited with 0 before anything on that server was signalled. `srun` passes
that on to the first shim before it leaves. If it holds for every step that was open, and the script has no trainer of its own, the script is let go.
`StepEvents.unsignalled` and `News.unsignalled` are new. Without them, as from an older shim, the script is ended as before. So it is if a task failed,
or if another shell reads the output of `srun`, since that one is kept from seeing its end. That costs a run.

**The tests,** in `tests/slurm/test_outcomes.py`: `test_a_script_whose_tasks_finish_unsignalled_goes_on_and_succeeds` and
`test_but_not_if_the_task_on_another_server_was_signalled`.
