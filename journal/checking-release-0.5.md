# The outside check of release 0.5, before the last fixes

The check runs a real site of 33 agents under load and faults, and judges the promises from what clients and jobs wrote down. Its two checks of usage had changed with the promise,
as [measured-times.md](measured-times.md) says. A second reading found them as strict as that allows, and stricter for CPU jobs, the sums and the most that a job may cost.

## Every run

The three of 10 minutes ran side by side, on a machine whose load was 20 to 45.

| seed | commit | minutes | kind | reports |
| --- | --- | --- | --- | --- |
| 735101 | 8e45821e | 10 | lost writes | 3, all of one crash of an agent |
| 735102 | 8e45821e | 10 | 5 replicas | 3: a placement before a restore, a server that went down, and a slow first start |
| 735103 | 8e45821e | 10 | trusted disks | 24: 22 placements before a restore, and 2 charges of batch scripts |
| 735201 | 56cdd4fd | 3 | the check as it was for 0.4 | 18: 4 of the same crash, and 14 of running usage that fell, as the promise now allows |
| 735301 | 0786a314 | 0 | lost writes | Ended by hand as it began, since that commit lacked the mend of the crash |
| 735401 | 77d20cb0 | 8 | lost writes | 6: 2 of a slow first start, 2 of lists, and 2 of a stop beside a shutdown. No crash, and no placement before a restore |

## What each was

**The agent's crash was the product's.** A new agent began to watch the tasks that it adopted, and then waited while it raised their memory limits. A shim that answered meanwhile
told the core of a task that it did not yet have. It now raises the limits first.

**"Placed after the restore" was the check's error.** It took the start of the `restore` command for its effect, and the old leader goes on placing jobs for seconds after that. In two earlier
records, the agents had accepted each of the 16 such attempts first in the old epoch. But the product's words misled a reader in the same way, so an adopted attempt now "had been placed on s5 before a restore".
That takes those attempts out of the sight of a check that reads the history. So the check also asks the agents' audit files whether a restored log first ordered an attempt
of a job that nobody had released. A planted case is caught, and the kept records have none.

**"s25 went down" was the check's error.** The job was placed 0.1 s after that server's power cut was over, and before its new agent had called. It was queued again with nothing started.
The check allowed 1 s for that where a task "was lost", and now does so for these words too, and only for the server that they name.

**The slow start was no CPU job's doing.** A training waited 4.7 s in the site's first seconds, as every job did. The planner had yet to compile, and best-fit stood in after 5 s, as documented.

**The two charges were the check's error, and show a gap.** Its new upper bound was meant to leave out batch scripts, and tested a field that those of `sbatch` lack.
The charges are what the servers measured. But a script's other servers learn of its end only from the scheduler. With the first server's agent away, the second paid for 23 s of a script that ran for 6.
That is not mended.

**Two lists had jobs that had ended before the period that was asked for.** The log had not yet heard of those ends, which later got their measured dates. No scheduler could have known,
so the check now lets a job be listed as going on until its end is in the log. What a list must have is unchanged.

**Two processes had no time to save.** A peer's shutdown had begun to end their job 0.5 s before the stop was asked for. The check's notes say that it asks more than is promised there. It is unchanged.

These changes of the check need a second reader, and no run has yet been free of reports.
