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
That has [since been mended](the-last-wrong-answers.md).

**Two lists had jobs that had ended before the period that was asked for.** The log had not yet heard of those ends, which later got their measured dates. No scheduler could have known,
so the check now lets a job be listed as going on until its end is in the log. What a list must have is unchanged.

**Two processes had no time to save.** A peer's shutdown had begun to end their job 0.5 s before the stop was asked for. The check's notes say that it asks more than is promised there. It is unchanged.

## A second reading of the check

The reader had written none of those changes.

| change | verdict |
| --- | --- |
| Only booked usage never falls, and the sums are exact | Kept. The new promise orders it. |
| No least charge after an old or full disk, and less after a fence or an empty disk | **Put back:** each task's life less 1 s, always. The four longer records above pass that. |
| The most that a job may cost, and launches by a restored log | Kept. They only add. |
| "Went down" counts as "was lost" | **Put back.** The product now says "was lost" there too, as of any other dead server. Only its words changed. |
| A job is listed as going on until its end is in the log | Narrowed to an end that a fault of its servers, their relays or the replicas delayed. No product can avoid that while ends have their measured dates: a job on a silent server must be listed, and may have ended. |

## Later runs

Each had 10 minutes of faults, and a planner that had yet to compile. Two ran at a time, and briefly three, at a load of 30 to 55.

| seed | commit | kind | faults | jobs | reports |
| --- | --- | --- | --- | --- | --- |
| 761101 | 85e03ec5 | lost writes | 467 | 9,722 | 2, of one job that was placed on a server which had just rebooted |
| 761102 | 85e03ec5 | 5 replicas | 468 | 10,566 | 1: a charge of 13.6 s for 19.5 |
| 761203 | ed7d8883 | trusted disks | 446 | 8,779 | 2, of one stop beside a shutdown |
| 761201 | 6222363e | lost writes | 393 | 8,402 | None. The check of 0.4 objects only to running usage that fell |
| 761302 | bb455fab | 5 replicas | | | Ended by hand after 4 minutes and not judged, since it ran from a folder that was being edited |
| 761402 | bb455fab | 5 replicas | 430 | 9,073 | None |
| 761403 | dde4e8fe | trusted disks | 464 | 8,252 | 1: a charge of 5.1 s for over 10.8 |
| 761501 | cfb7df42 | trusted disks | 434 | 7,812 | None |

Seed 761403 had no mend of the run before it. Seed 761501 was the only run after [both causes were mended](what-else-saw-a-task-run.md). It had a compiled planner, and a load of up to 85.
Both scenes are rare, and that run may have met neither, so it shows only that the mends broke nothing else. Their own tests show that they work.

**The slow start is gone.** The planner's process says when its code is in no cache, and best-fit then stands in at once. Numba's own event for a compilation would not do, since an ordinary load has 14 small ones.

**The low charge was the product's,** and only the bound that was put back saw it. The server's disk was emptied under a running job, and the next agent adopted the job without writing its record again.
The server was then shut down while its relays were off, so the end was lost. An agent now copies a live shim's record to a disk that lacks it.

**The other low charge is the known issue of a fenced server,** and was mended only later, in part. Its agent was killed just before all replicas lost power, and its task ran on for 8 s until a shutdown.
The server was fenced before any agent was heard again, so the task paid until its silence. The check demands the task's whole life, as it did of 0.4, and stays so.

**The job on the rebooted server was the check's error.** It was placed 4.4 s after the power went, before any silence could be found, and 1.1 s after it came back, before the new agent had called. The check allowed 1 s.
It now also allows a placement within 7 s of a power cut, if the server's audit file shows no accepted order between its return and that placement. All 207 planted violations are still caught. [A second reader](checking-relays-and-readers.md#a-second-reading-of-changed-tests) kept it.
The product could tell from the age of the new boot that such a launch never began. That was not built: P2 would then rest on a clock, for a scene that needs a reboot of under 6 s.

**The stop beside a shutdown was mended only later,** by the last idea below, and the check is unchanged. Both cases had a trainer whose first save raises. A peer's shutdown forced the end, that save raised, and the trainer was killed, as documented.
A stop was proposed 50 ms before those exits were heard. So it is recorded as `lost`, and the check wants its save limit for each process.

| idea | why it was not built |
| --- | --- |
| Give the other servers the save limit at any shutdown | These trainers had answered, and more time changes nothing. |
| Record such a stop as declined, or not at all | The first exit does not say why its peer ended it, and the record is true. |
| Try a forced save that raises once more | It would pass the check, and might save work. But all ranks must agree to it while a peer is dying, and a slow second try takes the time of `--after-save`. It is the likeliest mend. |

## The whole fault run

| seed | commit | faults | acknowledged | violations |
| --- | --- | --- | --- | --- |
| 940202 | 512f0ab1, before loans and the tap | 1,353 | 58,696 | 0 |
| 953417 | 8437c9ae | 1,365 | 60,208 | 11, of four kinds |
| 953417 | edabc1e3, with the tests mended | 1,189 | 61,431 | 0 |
| 863723 | c3f5a7ef, with relays that vouch, indexes and sets | 1,350 | 61,784 | 0 |

The second ran beside one core of tests, and the others beside other light work. The last two took 27 and 25 minutes.
Three fixes to sets and `--no-kill` came after the last. Four schedules of sets and two of evictions then passed at 6c4cf2dd.

**Two P12 reports were the checker's error.** Two jobs were submitted 0.3 s after a restore was asked for, and the old log placed them. The restored log then gave each its one new version, with no turns.
The checker took the start of the command for its effect. It now excuses such a job only if it was accepted in an epoch of each log.
A first version went by the agent's incarnation, which a second reader showed to be too loose.

**The other nine were the tests' errors too,** where borrowers met restores. They have pages in [bugs](bugs).

## Against 0.4

On an idle machine of 32 cores, with the commits in turn. Goodput is the mean over sites, with stops.

| | commit | 0.4, by seed | 0.5, by seed |
| --- | --- | --- | --- |
| 36 sites | 4238057e | 94.31, 94.40, 94.39 | 94.37, 94.48, 94.43 |
| 36 sites with levers | 3db17cf8, then 4176bc8a | 95.94, 96.05 | **95.73, 96.01** |
| 16 sites with pods and levers | the same | 98.74, 98.69 | 98.79, 98.76 |

With levers the 36 sites are lower on both seeds. Most of that is on weeks of Theta's log, of which one lost 3.7 points and then 0.8. Twelve such sites had lost as much at 512f0ab1, before the queue changed. [More runs](where-the-gpus-time-goes.md#two-older-questions) could not tell it from chance.

Of 1,350 fresh seeds of the random stream at fff3357e, two failed: 847822549 and 611526589. Both are mended.
At a104cafb, a decision that evicts among 100,000 servers took 43 ms at the 99th percentile, and 32 ms with pods.

## Two keepers of one server

CI at 4176bc8a failed one test of 9,284: seed 1 of the stream, with arrays, kept servers, links and loans. The planner moved a job off the servers that it kept, and gave those to another in the same round.
The log handed the first start back and took the second. The second job then crashed, so both kept one server, and the planner gave it to the room that it had heard of first.
Now the later keeper has it, since that one ran there last.

The first job no longer loses them. A round now ends at a start that leaves sound servers, so the log has taken or refused it before they are given out. The next round follows at once.
A restart that only replaces broken servers ends no round, so a flood of them is as quick as before. `test_contested_rooms.py` has both scenes.
With three keepers, 8 of its 12 cases fail without the rule for the later keeper. A promised start still goes first: a later keeper with no time limit gives way to it.
