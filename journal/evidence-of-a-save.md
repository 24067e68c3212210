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

## A script whose trap is the save

A script such as `trap 'save; exit 0' TERM; while :; do work; done` was misjudged in 6 of 120 saves on a loaded
machine. With `/bin/true` as the work it was 14 of 160, at a load of 15. In all 14 the trap was signalled a second time and ran
twice, and the save was shown as failed. In one, the command that the trap was running was killed.

There were five causes. Each now has a test that holds the processes at the bad moment, one of them with `ptrace`.

| cause | what it did | now |
| --- | --- | --- |
| Between fork and exec, a command still shows its shell's trap. | It was taken for the trainer, so its exit code could stand for the save's. | A new fork's handler is not believed, and the script is looked at again. |
| A process's handlers were read before its program was. | `sleep` could seem to have the shell's trap. | They are read after it, and a process that is exiting is left out. |
| A script was chosen while a process below it waited for it to pause. | The script went on, collected the trainer, and its exit code was lost. This could also hit a real trainer. | A script is chosen only if nothing in its tree has been. |
| A script that had been signalled was never resumed, if the trainer for which it was paused had gone. | Its trap hung until the save limit. | It is resumed. |
| The shim's own fork has the signal blocked until its exec. | It looked like a program in `sigwait`, and a job that was just starting was killed. | It is left until it has called exec. |

Our first fix passed over any fork that had no children. That cured the first cause alone. And a subshell with a trap of its own has no
children between two commands, so the script around it could get the signal in its place. Now a fork's handler counts once it
is asleep, which no shell's child is before it has dropped its parent's traps, or has worked for 0.1 s.

That made one more change necessary. Scripts used to be chosen only until the first process on the server had been signalled. One
that must be looked at again would then have been forgotten, so each of the job's processes is now taken by itself.

Afterwards, in three runs at a load of 7 to 15, all 960 saves of that script, in dash and bash, were judged rightly and ran their trap
once. Half of them were made to fail. 200 more were judged rightly, with the agent and four such scripts at a time all on one core.

One window is left. A command that a script starts in the instant between our listing its children and signalling it is taken
for part of its trap. If that is the trainer, it is not signalled, and the stop is shown as killed.

That window has since been closed by pausing the script first. An exit code alone has ceased to count
([why](bugs/unsaved-stop-shown-as-saved.md)), and every wrapper is now held ([how](bugs/wrapper-publishes-half-a-model.md)).
