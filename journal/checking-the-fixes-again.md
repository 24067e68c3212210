# Checking the fixes again

An independent check, by somebody who wrote none of the code, judged running clusters against [the checklist](../tests/faults/checklist.md) once more,
[in the same way](checking-the-fixes.md#how). In 22 runs there were 2,817 faults and 31,854 jobs. No acknowledged job was lost, ran twice or shared a slot,
outside what a restore may forget. **It found seven broken promises.** Five were mended by d733e23, and two were still there.

**Plain** runs are the earlier check, unchanged. **Wide** runs were written anew. They add wrappers and scripts with several `srun`s, through stops, cancellations
and shutdowns; a changing quota; a hostile user; containers; revocations that old disks forget; health checks; 31 damaged disks, and hung ones; and 9
automatic power-offs. **Restores** (46, with recoveries) use only the checks that a restore does not waive. Each of the 17 new checks caught a planted violation.

## The runs

Runs last 5 minutes unless another length is given. The machine has 32 cores, and was shared. The load is its five-minute average at the end.

| commit | seed | kind | replicas | options | load | faults | jobs | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ee9bfa4 | 71001 | plain | 3 | | 119 | 118 | 1,831 | 1 slow, 1 notice |
| ee9bfa4 | 71002 | plain | 5 | | 117 | 129 | 1,737 | 1 slow |
| ee9bfa4 | 71003 | plain | 3 | lost writes | 146 | 88 | 1,372 | 1 slow, 1 output |
| ee9bfa4 | 71004 | plain | 5 | trusted disks | 146 | 90 | 1,618 | 1 status |
| ee9bfa4 | 71005 | plain | 3 | lost writes, trusted disks | 84 | 121 | 2,152 | 1 of the check |
| ee9bfa4 | 71006 | plain | 5 | lost writes | 83 | 142 | 2,164 | 0 |
| ee9bfa4 | 71101 | wide | 3 | fencing, 1.5 minutes | 48 | 41 | 719 | 0, but the check's teardown failed |
| ee9bfa4 | 71102 | restores | 3 | 3 minutes | 144 | 34 | 238 | **76 forgotten gang**, 1 slow; one check broke, and found nothing once mended |
| ee9bfa4 | 71103 | restores | 3 | 7 minutes | 80 | 149 | 647 | **2 forgotten gang**, 2 pause, 5 of the check |
| ee9bfa4 | 71104 | wide | 3 | fencing, lost writes | 107 | 131 | 1,886 | 0 |
| ee9bfa4 | 71105 | wide | 5 | lost writes, trusted disks | 105 | 122 | 1,769 | **5 full disk**, 2 pause |
| ee9bfa4 | 71106 | wide | 5 | fencing | 77 | 173 | 2,002 | 0 |
| ee9bfa4 | 71107 | wide | 3 | | 77 | 135 | 1,861 | **1 container, 1 overrun**, 1 of the check |
| ee9bfa4 | 71108 | restores | 5 | fencing, lost writes, 6 minutes | 98 | 135 | 491 | 5 of the check |
| ee9bfa4 | 71109 | restores | 3 | trusted disks, 7 minutes | 78 | 151 | 514 | 2 of the check |
| ee9bfa4 | 71110 | wide | 3 | fencing, lost writes; only silences, shutdowns, starts, failovers and damage | 69 | 145 | 1,927 | 0 |
| ee9bfa4 | 71112 | restores | 3 | lost writes, 6 minutes | 46 | 139 | 528 | **1 forgotten gang** |
| f678e37 | 71201 | plain | 3 | lost writes | 53 | 139 | 1,982 | 0 |
| f678e37 | 71202 | wide | 3 | fencing | 58 | 137 | 1,946 | **2 overrun** |
| f678e37 | 71203 | wide | 5 | lost writes, trusted disks | 67 | 186 | 1,996 | **1 container** |
| f678e37 | 71204 | restores | 3 | 6 minutes | 65 | 143 | 743 | 1 traceback |
| d733e23 | 71301 | plain | 5 | trusted disks | 77 | 169 | 1,731 | 1 log, 1 step |

## The broken promises

Each was repeated on a small site, and passed with its trigger left out. Three came from reading the code, and not from a run. The last column is from the same scenes.

| lines | what happened | at d733e23 |
| --- | --- | --- |
| S10 | *Forgotten gang.* After a restore, a [gang that was starting](bugs/forgotten-gang-never-begins.md) or a [script that had ended](bugs/forgotten-script-keeps-its-servers.md) kept servers, and blocked releases, for ever. | mended |
| A1, E8 | A script [lost from its time limit](bugs/late-script-loses-its-time-limit.md) the time that its first agent was paused. | mended |
| T5 | After a stop, [the wait for an agent](bugs/wait-for-an-agent-uses-the-limit.md) was taken from the limit; and an `unconfirmed` stop [renewed it](bugs/unconfirmed-stop-renews-the-limit.md). | both mended |
| A9 | *Full disk.* A server with [a few KiB left](bugs/nearly-full-disk-fails-gangs.md) failed gangs of which nothing had begun. In the run, a power cut had undone the check's own freeing of the disk. | mended |
| A2, A18 | *Container.* A job with an image fails if its agent's data folder is lost, since its files are there. | **still there** |
| A5, A6 | *Overrun.* A gang outlives its limit and grace by 5 s if another of its servers is off. | **still there** |

It also repeated another tester's find, that [a restore passed a quota](bugs/restore-passes-a-quota.md) (Q5), and saw it mended.

## The other violations

- **Slow (P11, K6).** At a load above 110, three cold starts took 35 to 47 s, where 30 are allowed, of which 14 to 30 s went on the seed. One answer took over 7 s.
- **Status.** `hocket store status` did not show five voters for 90 s, though by the logs the member was back after 13. The cause is not known.
- **Notice, output.** `--signal` reached a slow task before its handler. An `srun` lost a task's last two lines at the time limit, and said so.
- **Pause.** A gang that was being ended stood still for up to 5 s, for a dead server. That is the overrun's cause. The wide check now accepts the pause, but not the overrun.
- **Traceback.** aiohttp logged an `InvalidStateError` as a restore ended a request. The replica went on.
- **Log (Q13).** Following the log of a server that had been removed gave `unavailable`, "which is silent". The code says so of any server that is not heard. It was seen once.
- **Step.** A step was ended, with 143, as its job's stop began, a second before the trainer's signal. The check expects the other order.
- **Of the check.** A gang went back to the queue, unstarted, after a power cut. The load sent malformed dependencies, and users' releases that only an operator may make. A job meant to fail in attempt 1 first ran in attempt 2.
- **Not repeated (U5).** In 1 of 20 tries, a replica with an old disk served two reads to a user who had been revoked during an outage.

## What became of five of them

| lead | verdict |
| --- | --- |
| Not repeated (U5) | [A bug](bugs/revocation-in-an-outage.md), repeated by forcing its order. Mended, except on a site with its own etcd. |
| Status | [A bug](bugs/slow-status-blames-the-store.md): a command that was short of processor time blamed the store. Mended. That it was the cause in this run is inferred, since only the last answer was kept. |
| Log (Q13) | [A bug](bugs/log-of-a-removed-server.md). Mended. The check must now accept `not_found` for such a log. |
| Traceback | [A harmless slip of aiohttp's](bugs/traceback-as-a-server-closes.md), after the answer was sent. It is no longer logged. |
| Step | No bug. The step was from outside, and its server was told to save at 3490.34 s, so it got the signal, as [the page on steps](../docs/steps.md#from-inside-a-job) says. The trainers had to wait 1.1 s more for the other server, whose agent was restarting. The check takes a trainer's signal for the start of a stop, and should take the order to save. `test_a_step_from_outside_is_signalled_while_the_trainer_awaits_its_other_servers` forces that order. |

## At the last change of the code

We ran the plain check again at 99bd187, for 5 minutes each, beside the tests.

| seed | replicas | options | faults | jobs | violations |
| --- | --- | --- | --- | --- | --- |
| 73001 | 3 | | 89 | 995 | 0 |
| 73002 | 5 | lost writes | 92 | 1,159 | 6 answers took about 7 s, and `--signal` reached a task before its handler. The load was over 100. |
| 73003 | 3 | trusted disks | 127 | 2,085 | 3 lines of one traceback, from an agent that could start no thread as its power was cut; and 1 step, as above |
| 73004 | 3 | lost writes | 124 | 1,451 | 0 |
| 73005 | 5 | | 149 | 2,342 | 0 |

Before that, other testers made four short runs at a high load, and one more of blackouts. Two found [a stall](bugs/ending-gang-stands-still.md), one had an early
`--signal`, one was spoiled by a change of its code as it ran, and one had no violation.

**`bench/run faults --seed 72001` has not passed as a whole.** Its 16 clusters were too many for the machine, which was also running tests.

| commit | clusters | load | faults | violations |
| --- | --- | --- | --- | --- |
| 6411c8f | all; most gave up | up to 390 | 102 | 214: 160 deadlines; 34 stalls, endings and unfinished jobs; 16 of P2; 4 of half a model |
| ef49f70 | 16, of which 7 gave up; we ended it early | about 170 | 427 | 28: 14 deadlines; 3 of P7; 7 of P2; 4 of half a model |
| 8a1c844 | 1 and 3 | about 40 | 231 | 0, but two schedules could not set their scene |
| 8a1c844 | 5, 7, 11, 12 and 14 | about 30 | 360 | 0 |

The last two runs are of the seven clusters that gave up in the second.

- **P2.** No job ran twice: each of the 23 ran in one attempt only. The checker excuses an attempt that never began only after a fault of its own making.
- **P7.** In the three of the second run, a shim had passed on an order before its peer's agent heard it. The checker now accepts that, and an independent check tightened that change.
- **Half a model** is `shutdown-on-a-word`, which shows the first of the [known issues](../docs/known-issues.md).
- **`gang-waits` and `outage-while-starting`** wait for half a gang's processes, and none starts any more until all its shims are there. They still need replacing.
- The stalls of the first run were not looked into one by one. Some will be the stall above, which was mended after it.

## What was judged

| lines | judged | how, or what was left out |
| --- | --- | --- |
| B1 to B4, C1 to C3, P1 to P3, P5 to P11, P13 to P16 | yes | Calls against processes' lives, kernel locks and audits. |
| P4, A3, P12, C4 | in part | No audit accepts a lower epoch, and no job stalls. No old message was played again, and needless plans were not judged. |
| K1, K4, K6, K8, S1 to S4, S7, S8, S10 | yes | Keys and changes sent again, through all faults of the store, and what each backup must hold. |
| K2, K5, K7, K9, S9, S11, S13 | in part | Old keys after restores, the API's refusals, full disks, `wait`, runs against releases, restarts and killed planners. No upgrade or full history, and releases came within seconds. |
| A1, A2, A4, A6 to A10, A19 | yes | Every failure needs a fault. Orphans, drains, fences of live servers and every byte of logs. No log reached its size limit. |
| A5, A12, A14, A15, A17, A18 | in part | Limits, a spoiled gate's file, periodic health checks, fences' causes, no false hang, ports and world sizes, and Podman. Not the bounds on fences. |
| Q1, Q5, Q9 to Q11 | yes | The first job, the quota at each placement, arrays, dependencies, holds and updates. Not starvation under a quota. |
| Q2, Q4, Q6, Q7, Q12, Q13 | in part | Longest waits, refusals, `cancel --state`, and jobs' states and histories. |
| T1, T2, T4, T5 | yes | Counters in checkpoints, files that six kinds of wrapper publish, and scenes for limits across stops. |
| T3, T7, E1 to E3, E7, E8 | in part | Time to save, spared recipes, steps' bytes and accounts, and scripts with `srun` that requeue. |
| U2, U3, U5, U7, U8, U10 | in part | Forbidden and malformed requests, revoked certificates and tokens, accounts, and jobs that pry. No expiry or floods. |
| B5 to B7, G1 to G6 | no | Jobs send no bytes, and there are few agents. |
| K3, K10, K11, S5, S6, S12, S14 | no | No clock was stepped, word was false, release was mixed or bound was reached. |
| A11, A13, A16, A20, Q3, Q8, T6, E4 to E6, E9, U1, U4, U6, U9, D1 to D5 | no | No limits on cores or memory, fair share, frameworks, interactive jobs, strangers, browser or tools. |
| X1 to X12 | | They are exceptions. Only X3, X4, X7 and X8 were used as excuses. |
