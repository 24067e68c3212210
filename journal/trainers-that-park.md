# Trainers that save and park, and the protocol that can call a stop off

## The problem

A trainer that saves and exits with 0 looks, to everything around it, like one that has finished. Of 58 cases of a script and an
ending, 15 published half a model in an earlier, independent run against the last release. A save that failed lost the work since the last checkpoint, because the trainer
was leaving anyway. So a trainer now saves and waits to be killed, and a stop can be called off.

## Who may call a stop off

The scheduler proposes a stop by its number, each task prepares or declines, and the log commits it. That is two-phase commit, and it
blocks: without a scheduler, parked trainers would wait for ever. These were weighed by reasoning, and only the last was built.

| option | what is wrong with it |
| --- | --- |
| Wait for the scheduler. | An outage stalls the job, which breaks P7. |
| The agent calls it off after a time. | The agent may be the one that is dead. |
| The shim calls it off after a time, and acts at once on a commit. | The two can cross. One server signals its trainer, the peers exit with 0, and the thawed script on another publishes. |
| Shims call it off only by unanimous vote. | It is safe, but a second agreement protocol, used once a year. |
| **The shim calls it off after a time, and a commit is carried out as a forced end.** | It costs one more round between the shims, which every other end needs already. |

A proposal lapses 30 s after the save limit. A fixed 30 s after preparing would stall less, but a server that has nothing to save
prepares at once, and would then decline every stop in which another saves for longer.

## The library

- **A rank answers an ask only while its own flag keeps all ranks parked.** Parked ranks repeat an all-reduce of "am I still asked".
  A listening thread that always answered could say "parked" just as the ranks had agreed to go on. With no thread at all, a rank whose peer's
  server is lost blocks in the collective, and cannot answer when the stop turns into a cancellation. So a thread answers, only while the flag in flight is true.
- **A kill flushes nothing.** Before parking it flushes log handlers, the standard streams, C's streams and every open file on a disk, found
  through the garbage collector. That took 101 ms of processor time with PyTorch loaded, once a stop.
- **Outside Hocket** SIGTERM asks, and the processes end by `os._exit(143)`. `SystemExit(0)` would bring the old mistake back under Slurm.
- **Not solved:** if `save` raises in one rank while the others wait at a barrier inside it, they wait until the framework's timeout. The library cannot see that
  barrier. A timer that crashed the failed rank would also kill jobs whose other ranks are merely slow. So the recipes have no such barrier.

A step costs one `poll` and the job's collective, which is the least that lets ranks agree. On a busy machine of 32 cores:

| | each call |
| --- | --- |
| `save_if_asked` with a shim's socket and no collective, best and worst of five runs | 1.25 and 1.57 µs |
| two ranks over gloo, medians of three alternating runs | 436, 326, 237 µs |
| `time_to_save()`, likewise | 515, 336, 347 µs |

## The evidence

`bench/run stops`, in a real lab, with cgroups on every other server:

| | saved | declined | lost the save or a copy | published |
| --- | --- | --- | --- | --- |
| 58 cases with the library, in both runs | 48 | 4 | 4 | 2 |
| with only a handler, first run | 41 | 5 | 9 | 3 |
| second run | 40 | 5 | 9 | 4 |

With the library, one that published watches for a checkpoint, and one is `train | (cat; publish)` in a shutdown without the jobs' unit.
With a handler, one publishes by itself, one is such a shutdown, and one is `; publish` after its peer was killed beside a silent server.
The fourth is the watcher, which we had wrongly thought safe since it is frozen. In 200 more runs it began to publish in 106, always
in the next attempt, where it finds the checkpoint.

Of 10,000 random scripts none published: 7,965 saved, 1,659 declined and then ran to their end, and 371 were ended as they started, with no save.
Five saved and were shown as `killed`, since a bare `wait` in a trap never ends after `exec > >(tee log)`.

| declined stops under faults | declined | violations |
| --- | --- | --- |
| `bench/run simulation --declines --seeds 500`, with 8,083 faults | 1,964 | 0 |
| `declined-stops` six times and `parked-in-outage`, seed 3, with 105 faults | 1,010 | 0 |

## Where the tests were wrong

- The schedule first took `train | (cat; :)` for a script that must be declined. The shim rightly stops it, since `cat` is a known filter and the subshell is frozen. It now uses `while read`.
- Its parking trainer set a recording handler before it registered, and was twice signalled as a trainer with only a handler.
- One random script of the first 3,300 seemed harmed by a decline. Its own `wait -n` could return for a background loop that ended before the trainer. The loop now outlasts the trainer, and all 10,000 were run anew.

The cases also showed a real gap: what a cancellation left out reached the scheduler, but no user. It is now in the job's history.
