# Checking release 0.3 under faults

`bench/run faults` had never passed as a whole. An independent check ran its clusters three at a time, to find what would fail it.
It found no bug in the product, and mended three mistakes of the harness. The load is the load average of 32 cores, which other work shared.

## Every run

`bench/run faults --seed SEED --part N`, with seed 583021 at 22aab3e5, and 583023 at 157d05d7. The minutes include the start and the judging.
Core-minutes are those of all the run's processes, sampled every 4 s.

| commit | cluster | faults | acknowledged jobs | load | minutes | core-minutes | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 22aab3e5 | 2: ordinary schedules | 136 | 4,957 | 6 to 208 | 11.7 | 46 | 0 |
| 22aab3e5 | 6: two proxies | 157 | 4,520 | 6 to 208 | 10.4 | 41 | 0 |
| 22aab3e5 | 9: trusted disks | 38 | 1,872 | 105 to 421 | 8.7 | 24 | **2** |
| 22aab3e5 | 11: a shared site | 112 | 4,045 | 61 to 421 | 11.3 | 38 | 0 |
| 22aab3e5 | 13: lost writes | 18 | 892 | 242 to 421 | 6.5 | 14 | 0 |
| 22aab3e5 | 15: trainings | 71 | 1,115 | 74 to 359 | 6.2 | 15 | 0 |
| 22aab3e5 | 17: relays | 26 | 4,202 | 6 to 208 | 9.8 | 39 | 0 |
| 22aab3e5 | 18: 3,000 agents | 10 | 269 | 85 to 112 | 1.5 | 3 | 0 |
| 157d05d7 | 4: restores | 18 | 2,730 | 82 to 400 | 9.6 | 29 | 0 |
| 157d05d7 | 5: a short history | 8 | 221 | 199 to 274 | 2.0 | 5 | 0 |
| 157d05d7 | 10: a false word | 4 | 378 | 237 to 400 | 2.0 | 5 | 0 |
| 157d05d7 | 12: a shared site restored | 2 | 1,181 | 237 to 328 | 3.0 | 10 | 0 |
| 157d05d7 | 15: trainings | 71 | 1,098 | 56 to 297 | 5.9 | 19 | 0 |
| 157d05d7 | 16: revocations restored | 42 | 355 | 164 to 400 | 5.2 | 9 | 0 |

With `--only`:

| commit | seed | schedules | faults | load | violations |
| --- | --- | --- | --- | --- | --- |
| 22aab3e5, with the changes below | 583022 | `stop-at-the-end` and 3, ten times each | 30 | 61 to 81 | 0 |
| 157d05d7 | 583024 | `reservation`, `extension` | 7 | 108 to 204 | 0 |
| 157d05d7 | 583024 | `flush-history` | 1 | 79 to 113 | 0 |
| 157d05d7 | 583024 | `snapshot-deaths`, then three of `damaged-database` and two of `damaged-log` | 27 | 56 to 195 | 0 |

No try of any schedule missed its situation. **Clusters 0, 1, 3, 7, 8 and 14 were not run.** In [the last check](checking-ranges-and-relays.md)
each lasted 10 to 12 minutes. If they take four cores too, a whole run is about 550 core-minutes, and about 24 minutes with seven at a time. That is an estimate.

## The two violations

Both are of P11. After a blackout with a damaged disk, a new job must run within 15 s, counted from 7 s after the restart.

- **`damaged-database`: 37 s**, at a load of 255 to 361. The damaged disk was the furthest, and making its seed took 14 s before the wrong checksum showed.
  The next disk's seed took 6 s more, and starting from it 9 s.
- **`damaged-log`: just over 15 s**, at a load of 358 to 412. The seed took 6 s, and loading the snapshot and leading 4 s.

The logs show progress throughout, and a seed is work for the processor: one took 4.6 s at a load of about 40.
The last run above tested that explanation, and its slowest new job ran after 3.6 s. It does not replace the failed run.
This cluster has failed in earlier overloaded runs too, so a whole run needs the machine to itself.

The next closest deadlines were the agents' return to a relay (39 of 60 s, of which 30 are a fixed wait), and a new job after schedule 14 (20 of 30 s).

## Changes of the harness

No limit or seed changed, and no job or fault was removed. A second reader's verdicts are [below](#a-second-reading-of-the-last-changes).

- **`saves`.** A process records its exit before it leaves, so its record can precede an order to save that still finds it there. That was a false alarm in waiting.
  Some slack in time would have been looser. Instead each agent is patched to list the kernel's processes as it accepts such an order, and only a process in that list is newly excused.
  Of 133 real stops, all 130 whose process was listed were `unconfirmed`, and the other three `finished`. The false alarm itself did not arise, and is tested by a hand-made history. Three more such histories must fail.
- **Schedule 3** missed 2 of 10 earlier tries, since the job that it awaited was placed on the server that it had cut off. That job is still submitted.
  The schedule now awaits a second, which excludes that server.
- **`stop-at-the-end`** missed 2 of 6 earlier tries. It moved only the servers of jobs that had started by the last submission: once none had, and once the moves came too late.
  It now also moves each later stoppable job as it starts.
- **The longest clusters start first.** Before, the relays' ten minutes began last. By the durations above, that should save about three minutes.

Two rarer misses of an earlier, overloaded run were left to their retries. `vouch-blackout` gave its word before the replicas reached each other (1 of 11 tries).
In `leftovers-and-shims` (1 of 4) the struck server got no job for 30 s, during the first 8 of which jobs waited. It may have been kept for a restarting gang that avoided it. That was not proved.

## A second reading of others' changes

| change | verdict |
| --- | --- |
| The relays' schedules | Stricter. A hidden server is now a violation, not a retry, and the fault lasts 4 s longer. The 20 s are judged only once a new job has run, which may take 22 s. Reconnections are counted by a line of the agents' log, which they do write. |
| `health.py` | Stricter. Each relay needs its whole share of agents, where the share was rounded down. |
| `test_a_start_that_takes_the_first_jobs_quota_is_caught` | As strict for its purpose. It has 93 streams in place of one, but switches off the check that could stand in. With `_judge_quota` removed, it fails. |
| `_finished_as_it_was_stopped` | Right, and looser only where the old rule was wrong. A shim that never signals would pass this rule with short jobs, but not the schedules whose jobs run until they are stopped. |
| `FILLING_QUEUE_S` | As strict. The least pace is still 0.25 MB a second, and the failover has the same deadline with twice the queue. |
| `check_amounts` | Stricter, since it only adds to the sums. Beside a training that names an amount, an earlier job in the margin is still judged only against the margin. |

## A second reading of the last changes

By a reader who wrote none of them.

| change | verdict |
| --- | --- |
| `saves` | Looser only where the old rule was wrong. It newly excuses a process that had recorded its exit but still existed at the order, and only if no process of its gang recorded a signal or a failure. |
| Schedule 3 | As strict. Both jobs are judged, and the stale order is still played again. |
| `stop-at-the-end` | Stricter. It only adds moves. Those come as a job starts, so it is still the first moves that aim at its end. |
| The longest clusters start first | The same clusters, seeds and judging. Each exit code stays with its cluster. |
| The part `placing` waits until the last victim's member votes | The target and the measure are the same, **but the workload is easier.** Before, a kill could take a second member of three, which is an outage and no failover. New figures cannot be compared with the 3.01 and 2.32 s of earlier runs. |
| `test_calendar_clocks.py` excuses one stop from P7 | Right. It does so only in the case whose job must end, and asserts that it does. With one wrong clock, P7 is judged in full. |
| `test_a_script_runs_again_if_only_its_srun_saw_the_cut` | As strict. The old input is also what a slow shim gives, which must get no restart. The new test is told of the cut, so the real 4 s cuts of `test_cuts.py` carry the proof. Shorter cuts keep a test that is expected to fail. |

## The outside check at the final code

An independent check ran [the outside check](checking-ranges-and-relays.md) six times side by side, at a load of 59 to 158. The last change of src is 7ab87fb0.
That is 32 minutes of the unmodified check with 747 faults, and 14 of the extended one with 597. Every run was judged, and none was repeated.
**The aim of no violation was missed: they had 18.** Twelve are the checks' own, and six come from two small bugs that stay open.
No job was lost, had an attempt that P2 does not allow, or shared a slot.

| commit | check | seed | minutes | faults | acknowledged jobs | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 78ab9f4e | unmodified | 694101 | 8 | 175 | 2,839 | 3 of finding 1 |
| 78ab9f4e | unmodified, 5 replicas | 694102 | 8 | 200 | 3,242 | 1 of finding 1 |
| 78ab9f4e | unmodified, lost writes | 694103 | 8 | 176 | 2,961 | 2 of finding 1 |
| 78ab9f4e | unmodified, 5 replicas, lost writes | 694104 | 8 | 196 | 2,982 | 3 of finding 1, 2 of finding 2 |
| 78ab9f4e | extended | 694105 | 7 | 283 | 4,227 | 1 each of findings 3, 4 and 5 |
| 78ab9f4e | extended, 5 replicas | 694106 | 7 | 314 | 4,015 | 4 of finding 4 |
| d2b99db1 | an earlier trial of only the two new faults, at a load of 127 to 391 | 694001 | 1.8 | 3 | 2,135 | 5 of finding 6 |

1. **The unmodified check** has an outdated rule for P2. Each of the nine jobs had restarts or a checkpoint, and ran again after its server lost power or was shut down.
   The same records pass the extended rule, which wants a recorded fault for each free restart. Three of the jobs had finished, but their servers went down before that was in the log.
2. **The check** expects only its own program's lines in a log. It emptied an agent's folder just as a job began in it, so `sh` printed `getcwd() failed`.
   The log has that line and then the job's 5,120 bytes, and was read twice.
3. **The check** takes any `malformed` for a wrong answer. It had retried a maintenance through 29 s of outage, until its end had passed.
4. **The product.** A CPU job that a training ends backs off as if it had failed. After nine such ends, three jobs each waited 256 s, long after the load had stopped.
   `hocket why` said of two that they had failed, which is untrue. All three started again, but after the check's 150 s.
   The end counts as a requeue, to which `lifecycle._renewed` gives the doubling wait.
5. **The product.** A server was paused for 9 s just as its job reached its time limit, so the 5 s to save ran out. Meanwhile a requeue was answered with
   "Unless it declines, it will be queued again". The job failed, since [a time limit counts before a stop](../docs/outcomes.md#which-cause-counts).
   It would have failed without the requeue too, but the answer was wrong, and its status names the requeue as the stop's reason.
6. **The extended check** did not know that a server takes no job for `timeout_s` after its power command has failed. It now allows 65 s, for that reason alone,
   and the same records have no violation. The six runs came after that change, which nobody else has read.

Findings 4 and 5 each have a test that is expected to fail, and a line in the known issues.

| what the two extended runs met | cases |
| --- | --- |
| Declined stops | 31, and 61 in the unmodified runs |
| Attempts in the pool with segments and kept servers | 139 |
| Free restarts | 51 |
| Episodes in racks, and racks fenced by hand | 65 and 16 |
| Attempts below their range's most, and jobs that changed size | 235 and 23 |
| CPU jobs | 140 |
| Calendar entries, and extensions | 53 and 48 |
| Answers about jobs that had left memory | 3,292 |
| Faults of relays | 71 |

**The two new faults** cut off a server as jobs are placed on it, and begin a maintenance before it is heard again. With the trial, 11 launches were called off.
Ten, of which two were gangs, started nothing and used no restart. The other had begun, and ran on. No late launch began within an entry.
Two rules were added for this, and all 118 falsified records were caught.

**Not judged:** the outside check makes no restore and steps no clock. So it says nothing of a release that needs a size, or of the replicas' agreement on the date.

## Whole fault runs

`bench/run faults`, with all 19 clusters, seven at a time on 32 cores. Seeds were drawn at random. Simulations ran beside them at idle priority.

| src | seed | minutes | faults | acknowledged | violations |
| --- | --- | --- | --- | --- | --- |
| 7ab87fb0 | 752301 | 22 | 1,171 | 50,652 | 0 |
| 7ab87fb0 | 831185 | 21 | 1,261 | 52,040 | **1**: [a member did not rejoin](bugs/a-swapped-disk-hangs-a-check.md) |
| 7ab87fb0 | 759768 | 3 | | | not judged: we stopped it to mend that |
| 0ffbd278 | 734663 | 22 | 1,239 | 52,302 | **7**, from two mistakes of the checkers |

So the run has passed as a whole once, and not three times in a row. The seven:

- **Six elements of one array ran "though their user allowed 1".** A restore had held them, the array was released as a whole, and each then ran once. The checker looked
  for a release only under the element's own key. It now looks under the array's too.
- **A process stayed on an older plan.** The schedule had paused its shim half a second before the plan came, and the shim is what writes a plan into the gate's file.
  The checker excused a paused agent, but not a paused shim. It still excuses no paused job.

With those two rules, the same records show no violation. The run stays on record as failed.

## An independent reading of the last fix and the two checkers

**0ffbd278 is sound.** A learner's disk was swapped in five ways, at four moments of its check. It rejoined all 20 times with every write, 18 times within 2.2 s and twice in 11 s.
The code before it was still stuck after 40 s. Two swaps in a cold start lost nothing, and no disk counted as damaged. A swap while a restore makes its seed drops that restore, even if the disk is back
in 0.3 s. The command says to run it again, which works. One wait remains, if only the socket is deleted. 500 runs of `rm -rf` at random moments never caused it.

**The seven violations of seed 734663 are the checkers' own.** On the records of clusters 6 and 12, the old rules give those seven, and the new ones none.

| change in 9e06b551 | the records | verdict |
| --- | --- | --- |
| An array's release | An operator released the array twice after the restore, before any element began. Each element started once in the whole run. | As strict as for a single job: one attempt, and only after a release. |
| A paused shim | The shim was paused 0.52 s before the plan came, and until after the job's end. Its process looped on, and the other two took the plan within 0.17 s. | Right, but a little wider than needed. The fault names only a server, so other jobs there are excused during the pause too. In this cluster none needed that. |

The records show one thing more. After the restore, the array's own status named only its user's hold, which is why the load released it. An operator's release ends the elements' restore hold first,
so an operator can allow a rerun without that status having told of the restore.

## The outside check, repeated after that fix

Four runs of the unmodified check, 7.5 minutes each, side by side at b0b4dcaa (src 0ffbd278), at a load of 44 to 192. Every run was judged, and none was repeated.
**They had 718 faults and 3 violations: two are the check's own, and one is the product's.** No job was lost or shared a slot. The extended check was not repeated.

| check | seed | faults | acknowledged jobs | violations |
| --- | --- | --- | --- | --- |
| 3 replicas | 695101 | 172 | 3,091 | 0 |
| 5 replicas | 695102 | 184 | 3,088 | 0 |
| lost writes | 695103 | 159 | 3,107 | 0 |
| 5 replicas, lost writes | 695104 | 203 | 2,939 | **3** |

- **Two are finding 1 above.** Each of two gangs had two free restarts, after power cuts or killed shims. All four records pass the extended rule for P2.
- **The product left three lines out of a script's output file, with no notice there.** The job was requeued just as its second server was paused for 9 s. Its `srun`, on the first,
  was gone about 2 s before the pause ended. The task printed one line as the pause began and two after it, when nothing was left to copy them. It saved, and the next attempt went on from there.
  The known issue of an `srun` that stalls is similar, but there it is `srun` that stands still. This was traced from the records, and not reproduced.

**These runs predate d7f2edfd**, by which `srun` passes the job's warning to a step that is added after it. That change was only read, and no fault was found:
each step is considered once for each warning, and is still signalled only if it is on another server and the job has finished.
