# The last known wrong results of stops

Seven wrong results and ten losses were left about the shim and the gate. For each we asked what evidence tells the good case
from the bad one. Where there is some, it is now used. Where the two cases are the same to any observer, the line moved to
"What cannot be prevented", with a test that is expected to fail. [An independent check](#what-an-independent-check-undid) then undid the first two rows.

| case | evidence now used | what is left |
| --- | --- | --- |
| copies that differ by a random number | Numbers are compared in pairs. They are chosen if both have at most 3 significant digits, or if the smaller is a multiple of their difference. UUIDs, hashes and temporary names never are. | About 1 pair of `$RANDOM` in 200 looks chosen. |
| an `sh` script goes on after its trap | If a program below it has used 0.8 s of a core, the trap is left out, and the status says so. | A script that is itself the worker |
| a library's hidden variable | A setter that the code names is read through its getter. With none it is declined. | A setter with no telling name |
| a crash in `on_save` | The checkpoint notes that the hook is due, and the next attempt runs it on the state from before it. | |
| a run that 0.2 stopped | See below. | |
| a victim is blamed | Its own last error. The shim then waits 3 s for another rank's exit. | A victim that prints nothing |
| a requeue during a shutdown | The failure was heard before the tasks had agreed, and the history says so. | |
| a crash just before a limit | The limit is dated by the clock that already dates crashes. | A lost server has no such date, and keeps the slack of 5 s. |
| a withdrawn job that had begun | The order to stop a job of one server holds only for a task that has not begun. | |
| a step that asks a service | It reads from a network socket, in the training's thread. | Native clients, and other programs' files |
| a neighbour has `MASTER_PORT`, with no BPF | The agent tries the port, and else one 200 higher. | A neighbour that comes later |
| `source "$BASH_ENV"` | It is the prelude's plain path, and the job's own is in `HOCKET_BASH_ENV`. The client puts it back for steps and new jobs. | |

## Not chosen

- Failing any two worlds of one program would leave no wrong result, and would delete `work.py`. It would also fail every sweep and every sharded evaluation.
- Masking each long number by itself needs no pairs. It misses 13% of pairs of `$RANDOM`, or fails seeds such as 1234 and 1235.
- Leaving out every `sh` trap is exact, but loses the tidying of scripts that train nothing. Leaving it out under any unknown child would depend on whether `touch` was running just then.
- Skipping a checkpoint whose `on_save` did not end is simpler. With `save_total_limit=1` it would lose the whole run.
- Replaying the clock would let every step be compared, but a reading that the step keeps would be stale.
- Counting a neighbour that did not answer as a cut would restart a script's own failure on a busy server.
- Landlock can refuse a port with no cgroup, but a step could then neither debug its job nor enter its container (not run).

## Runs that 0.2 stopped

We stopped the habits' scripts with that release after steps 2 and 5, and resumed them with this code. The guess about second trainings
was right: 0.2 read a batch ahead, which draws a number. Every later training of such a run now does that too. The run found two more: a loader that is
made anew each epoch was made twice in the first, and an `itertools.count` that had been replaced was counted up to 2**50. A dataset's own generator was seeded for each batch by a name from 0.2's discovery.
Repeating that would bring discovery back, so such a checkpoint is refused by name.

| 406 checkpoints: 0.2 resumes them | now exact | now fail | now silently wrong |
| --- | --- | --- | --- |
| exactly | 256 | 6, all by name | 0 |
| with an error | 6 | 98 | 0 |
| silently wrong | 3 | 0 | 37 |

The last 37 lack state that 0.2 never saw. Failing a run in which anything unnamed changes later would catch some, and would fail sound runs too.

## What an independent check undid

| fix | what it cost | now |
| --- | --- | --- |
| numbers that look random | A sweep over the seeds 1337 and 2718, over commits, or over shards in temporary folders was failed. Release 0.2 ran them all. | Undone. Any difference but a time stamp or a cache makes other work. |
| no `sh` trap above a busy program | `trap 'cp -r $TMPDIR/out ~; exit' TERM` lost its results, in order to protect a script whose trap lacks `exit`. | Undone. The bug is open, since reading or tracing the script could tell the two apart. |
| setters with no getter | One that only a constructor names declined every stop, and so put off every advised save. | Those in constructors and `setup` do not count, nor `set_device` and `setrlimit`. |
| a victim's last words | A download's "Connection reset by peer", or any `BrokenPipeError`, was told as a lost peer. | Only the words of gloo, NCCL and the store count. |

Three more lines are open again, since evidence or a means exists: a short cut that `srun` saw, a victim that prints nothing (the kernel
knows who closed first), and a late neighbour's bind (Landlock could refuse it).

## What it found in advised saves, and in traps

The first five were shown by a test that failed before its fix.

- A `checkpoint-N` that the script had made, with no state of the Trainer, was taken for an advised one and deleted at the next save.
- The Trainer's first rank ends a checkpoint without waiting for the others. If one died just then, it resumed with other random numbers, and nothing said so.
- If the first rank's disk was full, the others hung at the Trainer's barrier for the best model. Both are mended by a barrier that carries failure after each part of a save.
- What an `on_save` counted in `keep` depended on when Hocket had advised a save. It is now put back.
- A trap was skipped if the grace ran out just as its shell had no child left: `prlimit` got 0 s. It first showed as one failure at a load of 246.
- By reading: nothing was synced before it replaced the last checkpoint, which matters most for saves that are meant for power cuts. No test cuts the power.
  A crash could also leave a sharded checkpoint under another name, or have `on_save` run again on some ranks only.

On a real lab of two servers, the four recipes saved at every step, had ranks killed at random moments and were stopped once. All ended with the weights of an undisturbed run.

## An image beside a data folder that is a disk of its own

The files now go beside the folder, on the other disk, if that has 128 GiB free or at least as much as the folder's. Always using it could fill a small system disk.
An unlinked file on a loop device would stay on the large disk, but dies with it, and needs `mkfs` for each job (not run).

## Why the shim and the gate are not shorter

Writing things once saved about 90 lines. The other cuts that were weighed each drop something that the manual promises: the second procedure
for jobs that are not stoppable, trainers that have only a handler, `SaveSignal`, checks before training, clocks, and checkpoints of 0.2.
One client for the messenger would save about 35 lines, but puts a blocking pipe on the path by which 16,384 servers agree (not built).
