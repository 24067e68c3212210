# A stop of `srun ./task.sh` idled until its save limit

The trainer saved at once. The job then held its servers for the whole save limit, was shown as killed, and with
`--requeue-at-limit` failed.

srun has handlers, so it was awaited as a trainer. It ends only after its task's shell, which was paused until all trainers
had ended.

srun is now a step client: its script is held, but it is neither signalled nor judged. Wrappers are ended from the innermost
out, so the task's shell goes first, then srun, and then the script. After a sound save a step's exit code is given as 0, or
`srun -K` would kill the tasks that still save elsewhere. `Exit.save` has the new value `no_trainer`, for a server that ran
only the script.

Test: `test_a_sample` in `tests/end_to_end/test_interruptions.py`.
