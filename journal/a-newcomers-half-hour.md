# A newcomer's half hour

A reader who knew Slurm and PyTorch, but not Hocket, followed the README, the manual and `--help` of release 0.5.
All ran on two cores of a machine whose load was between 100 and 300, so no time here is a measurement.

## What was run

The tutorial, but for the browser and the terminals; a loan and its eviction; sets from a file and from `--parts`; a `hetjob`; and a guest with its trial.
The guest ran under Debian's Slurm 22.05, on four emulated nodes in one rack, as root and from a checkout. The tutorial needed no change.

## Stumbles

| what was met | the mend |
| --- | --- |
| `hocket cancel 16` said "Job 16 is cancelled", and ended every part of a set | It says "Set 16 is cancelled, with all of its parts that had not ended". |
| `hocket release 20+1` said "is not held", while the set was | It names the held part and the reason, and the command if a release would help. |
| After `hocket server add` in a lab, the power command had a traceback, which `hocket doctor` showed (reported by others) | It says that the server has no plug. It does not answer "off", since somebody may run that agent by hand. |
| `sbatch --qos=scavenger`, from the page on loans, said that Hocket has no QOS | None. The message should name `hocket borrow-qos`, as that page does. |
| The page on loans had nothing to try, and did not say where the QOS names or an evicted run's log are | It has all three. |
| The page on sets cancelled one part of an example with three that never exit | It cancels all three. |
| A trainer's `hocket cancel` did nothing in a lab with namespaces | The page on sets names `--loopback`. |
| Just after `sbatch`, `hocket servers` finds no site and advises `hocket up`, which on a login node starts a lab | The guest's page warns of it. The message is unchanged. |
| `hocket submit` sends a `hetjob` to `sbatch`, which beside a guest is the outer one | The guest's page says how to get Hocket's. |
| The install leaves the guest's Python last on the PATH, but the page said `python -m hocket...` | It gives the path, and says that the trial needs your own PyTorch. |

The trial wrote a report, and said rightly that one rack lets it try neither placing nor timing.
It exited with 1, because its check of the tap did not end within 90 s on those two cores. So that check was not seen to pass.

## The guest's promises

Each was tried once, with little load.

| promise | tried | found |
| --- | --- | --- |
| nothing is left | `hocket down` with a job that had left its session; SIGKILL of a paused allocation; `scancel` | no process, and no file in `/dev/shm` |
| keys are private | the modes of the site folder, its keys and the runtime folders; command lines | only the owner has access |
| `srun` is never the outer one | a script, a login shell, a plain command, a new PATH, `/usr/bin/srun` and `/usr/bin/scancel` | Hocket's ran, or Slurm's failed. Slurm had no new step |
| a failed answer is no fence | a node paused for 80 s, with `slurmctld` down for 50 s of them | it stayed silent, and its job ran again only after `scancel` |
| the queue outlasts allocations | four nodes, `hocket down`, three nodes, and then a fourth | a borrower and a job with restarts each ran once more, a job with none failed, and a held set ran when released |
| loans and sets work | an eviction, a set whose trainer cancels the rest, a `hetjob` | as in a lab |

The first restart of the folder failed: no replica could read the log. The checkout had been updated under the site, across 61e106fa,
which changed a record that no release has written. A new folder, with the checkout left alone, gave the results above.

Two things are as they were. A script that sets `PATH=/usr/bin:/bin` finds Slurm's `srun`, and fails with Slurm's words.
With no allocation left, a command waits 15 s and says that no replica serves, and not that the guest has left. The guest's page now says both.
