# An independent check of the tap, `hetjob`, `--no-kill`, hooks and guests

The tester had written none of that code. The [outside check](checking-relays-and-readers.md) grew from 45 agents to 61, and got a second site for guests.

| new load or fault | what must hold |
| --- | --- |
| Gangs write to the tap's file. An operator switches it, and some die of a signal. | They are tapped and held only as the site said at their placement. Only such a death costs the tap. |
| Heterogeneous jobs and scripts with `--no-kill`, whose servers lose power | A script hears truly of each step, outlives only a server that is lost, and decides the job's end. |
| Sets beside quotas, time limits and borrowers, and across one or two restores | No part begins alone, and each keeps its real end. |
| Sixteen agents have a prolog and an epilog, which sometimes fail. | Their order is kept. A failure takes its server out, and costs no job. |
| Signals, with lost answers and retries | Each task gets each signal once. |
| The audit log, at every replica and after a restore | Each operator's change is there once. |
| Guests' allocations start, stand still, are cut off and end at random. The landlord, a stand-in, sometimes fails. | No job is lost or starts twice. Only its word is a fence. Nothing is left behind. |

All 324 planted violations of the site's 123 checks are caught, and all 23 of the guests' 7.

## Every run

Other work kept the machine's 32 cores at a load of 20 to 140, and of 200 to 330 where the table says *starved*.

| seed | commit | minutes | kind | jobs | reports |
| --- | --- | --- | --- | --- | --- |
| 920101 | 0dd64426 | 4 | the check as it was | 3,337 | 1: a fenced job's known undercharge |
| 920202 | 792cae4d | 2 | with the tap, scripts and sets | 1,054 | 3 errors of the check. A later check found 7 wrong ends of parts in its record. |
| 920303 | cc19e58a | 4 | with hooks | 3,647 | 14: 12 of parts and `--no-kill` across a restore, and 2 errors of the check |
| 920404 | 29214be4 | 30 | with signals; starved after 22 minutes | 18,959 | **Incomplete.** Over 1,100 missed deadlines, from the 23rd minute on. It never got the jobs' last statuses, so most checks judged nothing. |
| 920505 | e7b28548 | 4 | few faults, with the audit log; starved | 1,050 | **Incomplete** in the same way, with about 450 missed deadlines |
| 920606 | 5408afa5 | 3 | few faults, and a cut at a wrapped trainer's time limit | 1,420 | 19: 2 errors of the check, 16 answers that took 6.6 to 7.5 s, and a wait of 10 s in the site's first seconds |
| 930101, 930202 | before the guest landed | | guests | | Both were given up: the option was not there yet, and the load did not end. |
| 930303 | the guest's first commits | 3 | 9 allocations | 50 | None |
| 930404 | 07234d91 | 12 | 25 allocations | 248 | 6 errors of the check |
| 399610 | 3d3e2676 | 20 | with two restores; overloaded for its first 12 minutes | 10,794 | 621, which are [traced below](#the-reports-of-399610) |
| 399611 | 3d3e2676 | 20 | 40 allocations | 188 | None. Its record was not kept, so the stricter rule for the last allocation has not judged it. |

The late answers of 920606 came within 23 s, at a load of about 150, and were not traced further. None of its seven wrapped trainers published.

## What was wrong in the product

Reading found the first three. Each was then shown on the state machine with real agents, by comparing a history that has a restore with one that has none.

| what went wrong | now |
| --- | --- |
| After a restore, a running part was killed if the server of a cancelled part reported first. Parts and components that had succeeded came back as cancelled. That was 30 of 144 cases. | Mended in 2c658383. |
| A script with `--no-kill` that had lost a server was killed, or stayed `starting`, in 36 of 72 cases. | Likewise. |
| After that mend, a component could run for ever after its script had succeeded, and parts ran on beside one that was held. | Mended in 29214be4. Of 2,500 random histories one still differs: a component that ran out of time shows as cancelled with its script. |
| A dependency on a heterogeneous job goes by its script. | The manual says so. |
| The retry of a server's removal gets `not_found`, where other changes say that an earlier try did it. | Mended in 606ab813. |
| A fenced task that ran 13.9 s was charged 7.2 s, since its record came 0.5 s after the job's end. | A known issue. The check labels it, and still counts it. |

These held in a lab: a borrower with `--no-kill` that has lost a server is still evicted. A slow prolog counts against no time limit or charge, and its launch is called off for maintenance. A set is held after three failed prologs, and released whole.

## Errors of the check

Each rule that changed has a planted record, and [a second reader](#a-second-reading-of-these-corrections).

| what was wrong | change |
| --- | --- |
| A part that waits for borrowers is placed later than the others. | Parts must have one decision, and now also all their places before any process begins. |
| A shim was killed just before its process's first line. | That counts as its killing, within 0.5 s. |
| A `--requeue --no-kill` script that exits with its lost step's code is not restarted. | The loss of a server that it went on without gives no right to a restart. |
| A heterogeneous job's script fails for a step in another component. | Those components' crashes and lost servers explain its end. A dependency on it goes by the script. |
| A script that left on its notice looked ended before its limit. | It is judged by the notice's time, and by the date of the limit's end. |
| The last allocation had 120 s for gangs that could run only in turn. | It has seven nodes, and some job must end every 60 s. All must end in 300 s. |
| One timer bounded the listing of all jobs, and a shutdown that took over 20 s hung the run. | Each request has 60 s, and the command is reaped. |

## A second reading

| change | verdict |
| --- | --- |
| `parts` was left out while another part went on. | **Looser.** Each part that has finished is now compared by itself, and the site's command may get only an empty list. |
| The aimed job that lost power | **Looser.** It must have failed, and the cut must come within 3 s of its placement or beside an outage. |
| Excuses for sets | **Looser.** A running part could be stopped for one that was cancelled. It no longer can, and only the part that failed may use a restart. |
| Evictions | **Looser.** Any job that lived during the attempt could be the cause. It must now be waiting at that moment. |
| A borrower's grace, an array's rows, and dependencies on sets | As strict. |
| f10bbf1a | As strict. The pause covers only the time for which the hall was off. The 99% decides only when the next part begins. |
| 6c4cf2dd | As strict as the manual, which changed with it. The excuse lasts after the links heal, and also counts a server that the job has lost. |
| 5fe832cb, 2c0dc6ef, e5b2673e, 7c22c545, e38bc7e9, and the fault run's P20 | Stricter. |

The page of promises has these exceptions that 0.4 lacked, beside those that loans and sets need:

- A set that keeps its place can take another job's latest start away, and a borrower's grace can replace a shorter maximum delay.
- A forgotten job fails if its first eight servers are lost, and a released run is ended if a later backup has its job as finished.
- Hooks' time comes on top of P14 and P19.
- A charge is right only if each server's record comes before the job finishes.

## A second reading of these corrections

The reader had written neither the code nor the checks.

| change | verdict |
| --- | --- |
| Parts that wait for borrowers, and a shim that is killed early | As strict. |
| The restart of a `--no-kill` script | **Looser.** The history's word excused any script. It must now have asked for `--no-kill`. |
| A heterogeneous job's script | **Looser.** Another component's crash explained any reason. It now explains only the script's exit. The dependency is as the manual says, and has a planted record. |
| A script that left on its notice | **Looser.** One that stayed could be killed 4 s early, and an early notice could hide behind a slow exit. Both are caught. |
| The last allocation | **Looser.** 120 s was wrong: in 930404 the gangs ran without a pause until 141 s. But 300 s let it idle. It now has 120 s, or GU7's minute and the jobs' own running time if that is longer. |
| The timers | As strict, but the load no longer hung on a removal's `not_found`, and nothing reported that. A new check does. |
| 43d29195, 14b1fa4f, d53a570b | As strict. |
| de8f33b1 | Stricter than the test before it. An earlier change had dropped that the script goes on after `srun`, which b1419eb7 checks again. |
| The stream's `SickServers.before` | **Looser than the rule, and left so.** It also excuses a gang that has left standby, as `Moves` does. In 32 seeds a strict copy passed and met no such gang. The seeds of the suite were not run with it. |

## The reports of 399610

No job was lost or started twice.

| reports | cause | what happened |
| --- | --- | --- |
| 2 | **the product** | A `--no-kill` script's server rebooted and refused a connection, so `srun` returned 1 s and 13 s before the scheduler's word of the loss. The next step included that server, and exited with 1. A lab shows the same. It is a known issue, which the check labels and still counts. |
| 1 | the product | The retry of a removal got `not_found`. The run's commit lacked the mend. |
| 2 | the product | The known undercharge of a task that ran on unheard, by 5.8 and 8.1 accelerator-seconds |
| 608 | the load | 603 answers took up to 23 s, and five times no job began for 17 to 81 s. |
| 1 | probably the load | A process with a grace of 1 s was killed before its handler ran. That second includes the shim's own work, and the launch had just taken 3.8 s. |
| 3 | the check | Parts went back to the queue, since another gave up a failed server on which it waited for borrowers. That server must now have had a fault. |
| 2 | the check | Servers were silent 4 s after they lost both relays. That is now allowed for 10 s. |
| 1 | the check | A job had begun just before another's epilog failed, and rightly ran on. It must now be spared. |
| 1 | the check | A script's step in another component was lost, which the check had since learned to judge. |

All that is put down to the load fell in the first 12 minutes, when the machine's load was 100 to 200. The check's own copy of a disk then took a median of 1.4 s, and later 0.1 s.
The rest of the run had more submissions and the same kinds of fault, and missed no deadline.

The run did not judge how long an owner waits for borrowers (P19), since no owner came in a calm. Earlier runs judged at most two each.
The mends for the first three of the check's errors have planted records, but no reader besides their writer.

## Not judged

The tap under NCCL or gloo; a real Slurm as the landlord, and a guest that is not root; `--mpi=pmix`, `--json` and large scripts; and sets in the calendar.
