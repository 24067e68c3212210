# Checking the fixes a third time

An independent check judged running clusters against [the checklist](../tests/faults/checklist.md) [once more](checking-the-fixes-again.md). In 10 runs there were 575 faults
and 5,931 jobs. No acknowledged job was lost, ran twice or shared a slot, outside what a restore may forget. **It found four broken promises.** Three were mended in dd0452e, and
[our own runs](#our-own-runs) came after that. Seven runs had violations,
most of them missed deadlines on an overloaded machine, so this check says little about deadlines.

**Plain** runs and **restores** are as before. **Wide** runs now also have strangers, tokens, second agents, real hangs, interactive jobs, `sbatch` and submitit. Some step
the wall clocks of replicas and servers, by -3,000 s to 8 days, with a preloaded library; etcd and files keep the true time. Each of the 18 new checks caught a planted violation.

## The runs

The machine has 32 cores, and was shared. Where that was measured, its host took up to a fifth of the time. The load is the five-minute average at the end.

| commit | seed | kind | replicas | options | minutes | load | faults | jobs | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| d1a5b9b | 21 | plain | 3 | lost writes, only blackouts | 1.5 | 65 | 60 | 315 | 0 |
| d1a5b9b | 75001 | wide | 3 | clocks | 1.5 | 67 | 33 | 626 | 0 |
| 4596831 | 75002 | plain | 5 | lost writes | 5 | 78 | 124 | 1,376 | 2 slow |
| 4596831 | 75003 | restores | 3 | | 5 | 221 | 49 | 153 | 0 |
| 4596831 | 75004 | wide | 3 | clocks, fencing, lost writes | 5 | 207 | 38 | 447 | **1 short save, 2 misjudged save, 1 culprit by the clock**, 68 slow, 4 of the check |
| 446bff0 | 75005 | wide | 5 | trusted disks, lost writes, fair share | 3 | 131 | 68 | 840 | **1 silent culprit**, 3 slow |
| 0ab6ad2 | 75006 | wide | 3 | fencing, an upgrade from 249946e | 3 | 172 | 55 | 443 | 7 slow, 1 of the check |
| 0ab6ad2 | 75007 | restores | 5 | fencing, lost writes | 3 | 162 | 46 | 104 | 2 slow |
| 3b5ed68 | 75008 | plain | 3 | trusted disks | 3 | 115 | 55 | 927 | **1 short save** |
| 479f147 | 75009 | wide | 3 | clocks; seven kinds of fault, with stale majorities | 3 | 113 | 47 | 700 | 2 slow, 1 of the check |

- **Slow (K6, P11, P14, S3).** 72 answers took over 6.5 s, and four first jobs were late. Work stopped for 17 to 202 s five times, and twice the store took over a minute to be whole.
  A second agent had said nothing after 25 s. Where we looked, jobs' sleeps took twice their time, and leaders were deposed with no fault. That the load explains them all is inferred.
- **Of the check.** Its own two changes of a quota crossed, and left it at 0. It compared `/openapi.json` across the upgrade. It did not know the reason "it was ended on s5", which the true one followed.

## The broken promises

A run led to each, and it was then repeated on a site of two servers. The last column is from the same scenes, at dd0452e and 1ebc779.

| lines | what happened | commit | with its trigger | without | afterwards |
| --- | --- | --- | --- | --- | --- |
| P13, T3, T5, B4 | *Short save.* At its time limit, a job of several servers waits for a scheduler that is away. The wait comes out of its save limit, so a save of 17 s of 20 is killed, and the job fails. | 88f95ab | 2 of 2 | 0 of 1 | mended |
| P13, T1, K11 | *Misjudged save.* If a checkpoint's folder is slow to list, the server's clock is compared with the files' times. With that clock behind, a job that wrote nothing is shown as `saved`. | 479f147 | 2 of 2 | 0 of 4 | mended |
| A20, K9 | *Silent culprit.* If the agent where the first process failed is restarting, the job keeps its peer's exit code, and names no rank. | 0ddd617, 479f147 | 4 of 4 | 0 of 5 | mended |
| A20, K9, K11 | *Culprit by the clock.* If that server's clock is ahead, the peer is named. The page on output says so, but the checklist has no such exception. | 0ddd617, 479f147 | 4 of 4 | 0 of 4 | **still there** |

Two cases are assigned by inference. In 75004 a true save was shown as failed, on a server whose clock was ahead. In 75008 a job of one server was signalled 1.5 s late, and
its save of 3.9 s of 5 counted as too late: the limit also begins before the folder is listed.

## Two verdicts on the check

- **A removed server's log.** The check was right about the old answer, "which is silent", and still reports it. The new one is what A19 asks for. It now accepts that, if the job ran on that server and it was removed.
- **A step's signal.** The check was wrong. When the checklist was frozen, the page on steps already gave a step from outside the stop's signal, and its client was told the true code (E2).
  It now accepts 143 if the step's own server had accepted an order to save that attempt. Both kept records then pass, and a planted 143 is caught.

## What was judged

Lines that [the last check](checking-the-fixes-again.md#what-was-judged) judged, in whole or in part, were judged in the same way, but for `cancel --state` (Q12), whose jobs never started in the two records that we read.
These are new. A *scene* is one small site, played at 4596831 unless the text says otherwise.

| lines | judged | how, or what was left out |
| --- | --- | --- |
| K11 | in part | All the wide checks, in three runs with stepped clocks. Not during a restore. |
| A11, A15, A20, E5, E9 | in part | Second agents, real hangs, first failures, hang-ups and abandoned shells, `sacct`, `scancel` and submitit, in the runs. No terminal or Hydra. |
| E4, E6 | in part | Scripts that were changed after `sbatch` ran each `srun` once, whatever the faults. Waits were not timed, and few options were tried. |
| K3, K5, K10, Q13 | in part | No job was forgotten under a clock 8 days ahead. The command's codes, a shared client, and `/readyz` with no quorum. No full history. |
| U1, U3, U4, U6 | in part | No, forged and servers' certificates at the API and etcd; strangers at the other ports; operators' steps; expired and traded tokens. No browser. |
| G2, G4, P12, B6 | in part | The holds that gates ask for, and their grid. No job of one server was replanned. No cycles. |
| Q3, Q8, S13, A13, D2 | in part | Usage in the runs. A scene through failovers and a blackout: jobs with no limit, the order, the latest start, one user's failures, and `doctor`. |
| S5, S6, S11, S12, S14 | in part | A scene with a false vouch, empty disks and a folder of another format. One upgrade from format 3, `/v7`, and too large a request. No other bound. |
| A16 | in part | A scene with cores and memory, and a killed agent. No devices. |
| T6, G3 | in part | `examples/train.py`, through three stops and a power cut, ended with the weights of a plain run (0ddd617). A first try differed: the two sides had different Pythons, whose documentation is its data. |
| D4, D5 | in part | A log with bad rows, and two equal simulations. |
| B5, G1, D3 | no | In two tries, at a load near 100 or above, two jobs in the lab were not shown to take turns within two minutes. The cause is not known. |
| B7, G5, G6, U9, D1 | no | No storm of agents, steering, rival recipes, stolen keys or systemd. |

The scenes of the finds needed mending first. Two set no trigger, and so passed, and two broke off at a race of their own.

Of the last check's nine scenes, eight passed at e3b6fc4. **[The overrun](bugs/silent-server-adds-two-seconds.md) is still there** (A5, A6): with a server off, a gang was gone after 31.1 s, where its limit and grace are 28.

## Our own runs

The plain check ran for 5 minutes each at 056d6de. After that the code changed in two places: [a restore](bugs/restore-dropped-during-a-seed.md) and [a callback](bugs/own-new-crashes-a-resume.md).

| seed | replicas | options | load | faults | violations |
| --- | --- | --- | --- | --- | --- |
| 76001 | 3 | | 55 | 115 | 0 |
| 76002 | 5 | lost writes | 122 | 147 | 0 |
| 76003 | 3 | trusted disks | 121 | 105 | 0 |

**`bench/run faults --seed 74001` has not passed as a whole.** One cluster takes about 4.5 of this machine's 32 cores, at 4c3e1ae too, and there are 17.

| commit | clusters | load | faults | violations |
| --- | --- | --- | --- | --- |
| 249946e | all; six gave up at once, since [the rigs were starved](bugs/rigs-share-one-session.md) | up to 240 | 483 | 44. Of the 40 that it printed, 2 are half a model, 12 a pause of 5 s beside a silent server, and 3 a job that first ran in a later attempt. One is an older plan, one a flood's change of leader, and the rest are deadlines |
| 85caf58 | 17, beside tests; one gave up, and many schedules missed their scene. We ended it after 13 minutes | about 300 | 432 | 57: 47 deadlines; 9 lines for one job that was shown as hung while its script ran on after its trainer; 1 power-off, just as we ended the run |
| e350dee | 8, 13, 15 and 16 | about 50 | 165 | 0 |
| 056d6de | 0, 4 and 9 | about 120 | 179 | 3: after `damaged-database`, `damaged-log` and `read-only-disk`, no job ran for 16 to 35 s, where 15 are allowed. In the first, the seed took 18 s |

The hung job [was no bug](a-script-after-its-trainer.md). The older plan and the power-off were not explained beyond that. The other clusters, and that of schedule 16, were not run apart.

Of the 133 scripts for the bugs that reviews found, 130 show theirs mended at 056d6de, and 3 can no longer set their scene.

## Tests that failed now and then

| test | cause | what was done |
| --- | --- | --- |
| `test_all[limit-ending]` | [A bug](bugs/ending-script-fails-a-save.md). | Mended. |
| `test_all[late agent-starting]` | By reading: a trainer that left just as the guard was lifted had its stop shown as `lost`. | [Mended](bugs/lifted-guard-loses-a-trainer.md). |
| `test_all`, a shutdown while saving | By reading: the test struck another trial's job, which had since been placed on that server. | It lists the processes first. |
| `test_guards_and_ranges`, and two with a `FakeAgent` | A deadline of 0.5 s for a megabyte; an agent that sent no pings. | The tests were changed. |
| `test_a_trap_keeps_the_save`, with `out=$(train)` | [A bug](bugs/trap-misses-its-trainer-s-output.md), whose cause was found later. | Mended. |
| `test_a_trap_has_all_of_its_grace_after_the_wait_for_a_silent_shim`, `test_srun_waits_for_room_that_a_step_from_outside_has` | Each failed once, and [had too little slack](two-tests-on-a-starved-core.md). | The tests were changed. |
| The tiny `ecmp` benchmark | A port was taken, while two runs of all the tests shared the machine. | Nothing. |
