# Checking kept servers, rack fences and the history from outside

Kept servers, free restarts, rack fences, the history, warm planners, pods and segments were all new. An independent check ran the real
programs under load and faults, and judged only what clients, jobs and audit files recorded. It builds on [the last one](checking-stops-by-contract.md).

## What changed in the check

Three rules were outdated, each by a promise that has since been read otherwise.

| rule | now | because of |
| --- | --- | --- |
| Every entry of `stops` ends an attempt. | A declined one does not, and earns no further run either. | T3 |
| A trainer always has its time to save. | Not if it is wrapped, another of its servers had a fault, and the status says that it got no signal. | A6 |
| A job runs once, plus its restarts and stops. | Plus once for each attempt that met a recorded fault, if it has restarts or names a checkpoint. | P2 |

The site now has 28 servers in six pods, a power command and racks' feeds. A new pool has four racks of three. Its jobs loop, crash and have
segments, and its racks die, lose their controllers or are cut off, with or without a stall. Bulky jobs push finished ones out of memory
within about a minute, with nothing patched. Old jobs, keys and pages of the list are asked for all the while.

Twelve rules were added: three for free restarts, two for kept servers, three for fences, one for segments and three for the history.
All 102 falsified records were caught, 21 of them new. No bug was planted in the product for these rules.

## Every run

The load is the load average of the 32 cores.

| commit | check | seed | minutes | faults | load | violations |
| --- | --- | --- | --- | --- | --- | --- |
| c2a24bb4 | unmodified | 4601 | 3 | 78 | about 45 | 1 of finding 1 |
| c2a24bb4 | extended | 4602 | 3 | 110 | 42 to 73 | 2 of finding 2 |
| c2a24bb4 | extended, 5 replicas | 4603 | 4 | 165 | 17 to 118 | 4 of finding 3, 2 of finding 4 |
| two commits | extended, mostly racks | 4604 | 3.5 | 132 | 122 to 253 | 4: spoilt, see finding 5 |
| 6b8b87b9 | extended, lost writes | 4605 | 4 | 134 | 94 to 161 | 7 of finding 7 |
| a62e275e | extended, a maximum delay of an hour, few kinds of fault | 4606 | 2.5 | 176 | 9 to 86 | 1 of finding 8 |

That is 20 minutes and 795 faults, of which only the last run was on the final code. No job was lost, ran once too often or shared a slot, no segment
was split, and no fence was wrong. The rules for kept servers judged few cases, most of them in the last run. No job's stall led to a power-off,
so that ground was judged only by the fault run's `dead-leaf`.

## Findings

1. **The check:** a log was said to be lost just after its server was removed, which is allowed. This was known.
2. **The check:** it expected a job to keep servers on which its tasks had finished before the failure. P11 gives those to others.
3. **The manual.** Two jobs gave up their kept servers, with no higher priority and no latest start in the pool. An older job had waited beyond
   the maximum delay, which was 4 s, and then no job without a limit may be put in its way (Q3). The page now says so.
   The job's history still says only that it "keeps its sound servers", and not that it gave them up.
4. **The check** knew only one wording of a start that is withdrawn for a silent server. Both servers had been cut off for 20 s.
5. **A spoilt run.** The checkout was updated by mistake while it ran. An agent that was starting read modules of both commits, and crashed.
   Each replica that was alone with its commit found that it had diverged, and refused to answer. The last one never agreed again, so no job was judged.
6. **The check's power command** knew only the racks that it struck, so "off" was rightly not believed of a feed. Two dead racks waited 45 s for that reason,
   during faults of replicas, and were not judged. A site that gives feeds for only some racks will wait likewise.
7. **The check** halts a replica to copy its disk, and did not write that down. With a history the copy took 3.7 s, so seven answers were late.
8. **The check:** a crashed job did not restart in place, since it was its user's second failure in a row on that server, which is then avoided.
   The rule does not know that.

The records of the first three runs have no violation under the mended rules.

## The whole fault run

`bench/run faults --seed 460147` at 61bf578d ran seven clusters at once, beside other work and a whole test run, at a load of 90 to 438.
It was **stopped after 27 minutes**, with 936 faults and 45,823 acknowledged jobs. Fifteen of its 18 clusters had ended, and each was judged from its records.
`worst-queue` did not fill its queue in 600 s, which may be the load or the doubled room. The cluster of revocations was in its last try. Schedule 16, with 3,000 agents, did not run.

It **had 46 violations.**

| violations | cause |
| --- | --- |
| 4 of P11: no new job for 31 to 44 s, in `damaged-database`, `damaged-log`, `read-only-disk` and `14` | Starvation, by the logs: all were cold starts at a load of 250 or more. Making a seed took 9 to 17 s, and the planner was not loaded 4 s after the election. They were not run again on a quiet machine. |
| 42 of P15: an element was "held, though nothing held it" | The checker was outdated. An element now shows its array's hold, which is true. The checker now allows that while the array may be held. A second reader confirmed it, and the same records then have none. |

Three schedules never brought about their situation on a cluster. Each was the schedule's fault, is mended, and then passed (seeds 4613 to 4615). Nobody else has read those changes.

| schedule | why it missed |
| --- | --- |
| `snapshot-deaths` | Its bulky jobs finished and left for the history, so no snapshot was large. They are now held. |
| `sick-server` | It took the order of files for the order of starts, though the job had moved. Earlier tries' servers also fell sick again. |
| `history-from-backup` | After an earlier schedule's restore, its job with an undated key was rightly held. It had only ever run alone. |

`flush-history` missed twice, and then passed. A page of 1,000 of its jobs took 1 to 2 s of processor time in a lab, and up to 5.3 s at a load of about 200,
where a search may take 4 s. That is the likely cause; its refusals are not recorded. Three other schedules missed once, and were not traced.

## A second reading of changed tests

| change | verdict |
| --- | --- |
| `flush-history` | As strict as before, and more. But its second play was satisfied by the first play's flood, so it now counts only its own. Its 150 MB are as charged: the spec packs to 1,068 bytes, and at 1,000 it would be charged 2 KB and prove nothing. |
| `history-from-backup` | **Too loose.** P1 is waived on its cluster, and a job that was not found was only a miss, which is retried. One good try in six would have passed. A lost job now fails the run. |
| The fault run's P2 | Confirmed. Any cut of a server excuses that attempt, which is more than the product may use. |
| The simulation's P2 | Confirmed. It excuses 65 of 414 attempts in twelve seeds, of which 15 lost power. With moves it excuses 47 of 192, and still catches "every failure is the hardware's" in the first seed. |
| Moves: a task not yet started on an unready server | Confirmed, but loose: it excuses any later stop of that attempt, and does not ask for the 15 s. |
| Ordinary simulated worlds keep all jobs in memory | Confirmed. They did before too. |
| The queue's referee | Confirmed by reading, but loose: any keeper with no limit excuses a missing latest start, even if its servers are not needed. A promise that was given is still enforced. |
| Two tests of limits after a fault | Confirmed. They are exact, and allow fewer runs than before. |
| The scale verdict's lost connection | Confirmed. As a pause it excuses only an attempt of which no task began or was told to. |

The two stricter schedules each passed once (seeds 4611 and 4612). Nobody else has read those two changes.

## Where the promises now say less than the list

Beyond the four lines that are read otherwise: a drained server or a whole rack may be fenced (A14), a save that the hardware spoilt bars no
recipe (P13), and `--requeue` outlives more than three lost servers (E8). The eleventh quick fault in a row, `--no-requeue`, a release after a restore
and running out of memory each get no free restart (P2). All are deliberate.

## The whole suite on clean clones

| commit | host | minutes | failed |
| --- | --- | --- | --- |
| 78e1736f | crowded | 15 | 9: mocks and lists that new features had outdated, a port that a test did not reserve, and a rule that was then undone |
| 1f8e0710 | crowded | 15 | 11: nine from two labs that chose the same ports, a planted bug that broke two rules, and a misplaced constant |
| 4445e79c | load up to 370 | 23 | 2: a deadline of P11, and `scontrol requeue` killed by the stop that it had asked for |
| 5cf025ef | quiet | 11 | 1: the real Slurm took another node, probably since it had not freed the step before |
| bf75d1be | quiet | 11 | 1: `test_a_stop_skips_no_validation_or_step_of_a_plateau`, with `val_check_interval=3` |

In the last, the weight after the second step differed from the unstopped run's. That step draws from Python's
global generator, in a process that other tests share. Twelve runs of the test by itself passed.

The client turned out to draw its pauses from that generator, also in the thread that keeps a step alive. That would disturb any seeded
program that uses it, so it now has its own. Two experiments then showed that this was the cause.

- **The failed run's numbers.** Its log has a weight of 0.9255863428115845 and a total loss of 3.627. We replayed the first epoch with 7,056
  patterns of extra draws from Python's or PyTorch's generator. One gives both: two extra numbers from Python's, before the first step.
- **The thread.** `test_a_job_s_steps_get_each_signal_once` left a step open, whose thread retried for ever once its lab was gone. After that test, in one process,
  the Lightning test failed 8 times of 8 with the old client, and 0 of 8 with the new one. The thread paused 125 and 145 times.

That test now closes its step. No other module that runs in a user's process draws from Python's generator, but for `gate/draws.py`, whose
job that is. A test reads the sources for such calls.
