# Evidence of a save, and who gets the signal

An independent check stopped real frameworks, set up as people set them up. Under torchrun with two
loader workers the job died before it saved, was shown as "saved", and began again at step 0. So did a
40 s save under torchrun, `python train.py | tee log`, and a save to a full disk. There were two
mistakes. The keeper signalled its own children, whatever they were. And "saved" meant only "left in
time". Our tests had no launcher, no pipe and no save that fails.

## Who gets the signal

| option | why not |
| --- | --- |
| The keeper's children, as before | torchrun passes it to whole process groups, and kills them 30 s later. A shell dies, and its `tee` is signalled next. |
| The same, with `TORCH_ELASTIC_SHUTDOWN_TIMEOUT` raised | It mends the slow save only. A gang with one dead worker would then take the whole save limit to fail. |
| Processes that register themselves | Exact, but Megatron and every plain handler would get no signal. |
| The first process on each branch that has a handler, leaving out shells, launchers and loaders (chosen) | It needs a list of launchers. One that is not on it is signalled, as before. |

A process without a handler is never signalled, since that could only kill it. So a job that is still
importing PyTorch gets its signal later, and one that is writing its results may finish. The price is
that a job with no handler at all holds its servers for its whole save limit, once. We weighed killing
it after its grace, but that cannot be told from a slow start, which would then count as a failed save.

## The shell

Left alone, the shell goes on to `&& publish.py` with half a model, and its exit code is `tee`'s. Killed
at once, it runs its EXIT trap in the middle of the save, and takes a container down with it. So it is
paused. That also keeps the trainer as a zombie, whose exit code /proc shows. Afterwards it gets the signal.

Two first tries failed in tests. Waiting for all of the shell's children never ends after
`exec > >(tee log)`, since that `tee` waits for the shell. And signalling the leftovers straight after
the shell killed what its trap was running.

## What counts as evidence

| option | verdict |
| --- | --- |
| A clean exit of each training process | Taken. It needs nothing from the user, but a handler that exits with 0 and saves nothing passes. |
| A named path changed | Taken, on top of the exit. Alone it would pass the half-written file on a full disk. |
| A call by which the job says so | Left out. Touching a named file does the same. |
| A path that changed shortly *before* the stop | Left out. It would pass a job that never saves on its signal. |

The last has a cost, which the recipes' test found in three of five recipes. A job that saves at its last
step, and is signalled in the validation after it, loses nothing and is shown as failed. Those recipes now
write or touch the checkpoint after the validation. Megatron's way cannot, and its page says so.

The path's times are compared with its own earlier times, so no two clocks must agree. One server that
sees a change is enough, since the others may leave before the writer has finished.

A recipe whose save failed is noted in the replicated state, so a new leader spares it too. The planner
then never gives it a chance to show that it is mended. Hence `hocket requeue`.

## Results

The five recipes, each stopped four times a run on a loaded machine, passed 14 of 15 times in three runs.
In the other, a Trainer had saved, and then aborted as Python exited, so its stop was shown as failed.
The cause was ours: gloo's thread was the last to hold the tensor of `save_signal`, and needed Python
to free it. A plain loop of 120 exits did not show it. With gloo's threads at idle priority, 23 of 190
exits aborted, and none of 190 once the caller keeps its last calls. Any other crash in a framework's
teardown is still taken for a failed save, which errs on the safe side. A fourth run passed 5 of 5.

Two fault runs of the nine schedules for stops had 61 stops and no violation. With failed saves planted
as "saved", and with the recipe not spared, the new checker reported each.
