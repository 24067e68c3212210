# The first checks of 0.6

169 bugs were known at f0e1db66, each with a script that shows it on the unchanged programs. This page records the first pass of fixes, and what checked them.

## What independent tests found

Three tested f0e1db66 while the fixes were made. Four more then read the fixes, and tried to break them.

| part | finds | caused by the fixes | still open |
| --- | --- | --- | --- |
| the core, at f0e1db66 | 7 | | 2 |
| clients, at f0e1db66 | 12 | | 5 |
| the operator's tools, at f0e1db66 | 4 | | 2 |
| fixes to restores and starts | 4 | 3 | 1 |
| fixes to voids, agents and sets | 5 | 5 | 0 |
| fixes to `--after-save` and guests | 8 | 6 | 1 |
| fixes to the planner, charges and the library | 9 | 8 | 1 |

So 22 of 26 finds in the fixes were new. Nearly all were in rules that now decide more than 0.5's did: when a restored end is final, when a copy is left out, and who gets a signal. The second mends have had no independent test.

## The scripts of the known bugs

162 of the 169 ran, all but one at 9dcff445 on a busy machine. 133 showed the right behaviour, 28 showed their bug, and one found no scene. One of the 28, and that last one, are the spoilt scripts below.
The seven on the limits of a full site were not run, and their bugs are untouched.

Many fixes had their test written with them or after them, and not first as an expected failure. Some open bugs still have no test. [Known issues](../docs/known-issues.md) marks those.

## Scripts that a sound fix has spoilt

| script | why | what stands in |
| --- | --- | --- |
| A start is dated by the end of an outage. | With two phases, a job that is only placed cannot begin in an outage, so it finds no scene. | A copy lets the order to start reach a paused agent first. It was 23 s late with two phases alone, and is right with the fix. |
| A guest in a chain is locked out after a requeue. | A guest's replicas now leave last, so the old run answers the script's `release`, and its 15 s begin too early. | A copy waits for that run to leave, with the same limits. It fails on f0e1db66, and passes now. |

Each copy had a second reader.

## Changed checks that a second reader found looser

| check | how | now |
| --- | --- | --- |
| `simulation/features/sets.py` | It excuses a restored part whenever a sibling has timed out. | Narrowed to sets that are no script. The rest stays. |
| `invariants.py`, `test_halting.py` | One excused too much, and one had dropped a write. | Both are exact again. |
| `faults/checkers/usage.py` | Late hours may be missing or doubled, and an outage is excused even if the record came. The sum is still exact. | Open. |
| `simulation/charges.py`, `generated/test_views.py` | They partly trust the product's own figures for outages and corrections. | Open. |
| `slurm/spies.py` | It sees the order in one request, and no longer the order of effect. | Open. |
| `core/test_hooks.py`, `replication/test_outages.py` | One lost a late failure of a withdrawn attempt. One no longer runs a leader against lost answers. | Open. |
| `simulation/idle_room.py`, `guest/test_joining.py` | A grace also begins when a roll call ends. A test calls the landlord's check itself. | Open. |

The simulation's referee also excuses a job on standby whose user is barred for failed prologs, and counts a crash whose forgotten stop reached no task. [Their page](bugs/the-simulation-misjudged-forgotten-stops-and-barred-users.md) has the seeds. A second reader found both narrow.

The fault run's P2 now lets a job of one server be withdrawn on standby, by the same conditions as a gang. Its P1 no longer excuses a server that was dead before the placement.

## The fault run

**It failed.** Seed 819100 of 1a27b812 had 1,306 faults and 58,393 acknowledged jobs, in 27 minutes, and **one violation**. Every schedule brought about its situation. Other tests ran beside it, at loads of 100 to 170 on 32 cores.
It is the seed that failed 14 jobs after a blackout in [0.5's last run](the-last-checks-of-0.5.md#the-fault-run). None failed so now. No new seed was run, and the last fixes to `--after-save` and to restores came after that commit.

In `dead-leaf`, server 12 was switched off 23 s after its rack was cut off, "because it is silent, and its jobs have stalled". The schedule allows none before it has paused its own job, which was on servers 8, 9 and 13. No process ran on server 12 during the cut.
Its records show why. A borrower on servers 3 and 12 was told to start, and was evicted 60 ms later, as the cut began. It ended on server 3, which is a documented ground to switch off the other.
So the product followed its rule, and the schedule does not foresee that its background load can give that ground. Neither was changed, since whether a cut-off rack should ever be switched off is itself an open bug.

## The outside check

An independent checker of 0.5's promises ran once on the last source, with 3 minutes of faults, seed 7, and the submission that halted 0.5. Other tests ran beside it. **It found 115 violations.** None was of a lost job, a double start or a shared slot. A run on f0e1db66 had 66.

| violations | what | reading |
| --- | --- | --- |
| 81 | The `finished_job_command` gets no `parts`, and so no `cancelled_with_the_set`. | An old bug, which the new field shows 80 times more. The records differ only in what that command heard. Open. |
| 18 | The audit log has refused signals. | An old bug. Open. |
| 8 | A user's total is up to 1.6 s above the sum of the jobs. | Probably the new late hours, which the checker does not add. Not verified. |
| 4 | A job whose prolog failed three times "was not held". | The one that was read was held, in new words that the checker does not know. |
| 3 | A list showed a job that the lookups around it did not. | Both jobs ran for about half a second after their dependencies were met. Not explained. |
| 1 | A job was charged 18.2 s, where 16.9 were allowed. | The checker takes it for the bug of a server that dies in an outage. Not read, so that fix may be incomplete. |

## CI

At 9dcff445, on an overloaded machine, 35 tests failed. At 37e2a854, on a clean clone, **two failed** and 10,891 passed, in 17 minutes without the set-up. The source has not changed since, and CI was not run again. Both failures are races in the product, and both are known issues.

| test | alone, under load | now |
| --- | --- | --- |
| `test_a_rank_may_end_with_a_collective_that_it_never_awaited` | It hangs in a few runs of a hundred. | The test [avoids the race](bugs/the-gloo-tap-hangs-or-aborts-a-job-at-its-end.md). |
| `test_a_program_that_ignores_the_warning_keeps_its_grace_after_the_traps` | It fails 3 of 82 runs, and 3 of 128 at f0e1db66. | Unchanged, so it can fail again. A guess is that `WindingUp._others_than` misses a process while its parent exits. |

## What the fixes cost

Three alternate runs of each commit, on 32 cores with nothing else, at 12,000 servers. The functions of `bench/run scale` ran on one site, with waits for quiet cut from 60 s to 10.

| | f0e1db66 | fb902950 |
| --- | --- | --- |
| acknowledged a second, of 3,000 offered | 2,669, 2,644, 2,458 | **1,964, 2,083, 2,007** |
| their 99th percentile, in s | 10.5, 11.1, 13.1 | **18.0, 19.4, 18.5** |
| the busiest replica's cores, at 500 a second | 0.69, 0.72, 0.73 | 0.78, 0.79, 0.74 |
| s to the next acknowledgement after the leader is killed | 0.19, 0.99, 0.29 | **2.12, 1.16, 1.02** |
| s to submit and start 18,120 jobs of one server | 42.4, 34.9, 33.7 | 35.9, 37.8, 39.1 |
| median ms to a start, at 20 a second | 124, 391, 171 | 117, 195, 113 |

So a flood lost a quarter of its rate. The starts are too noisy to show what two phases cost, and are not comparable with those in docs/scale.md.

**The flood's loss is not explained.** On sites with no agents, side by side on a busy machine, a submission cost the leader 12% more CPU: 386 µs against 345. Reading the proposal back, wrapping it again and the new checks are about 10 of those 41.
Not tested: the leader now applies an entry before it tells the followers, each append has a third write, and `api/shares.py` can pause a caller that holds one of its places. The benchmark also gives users to replicas by an unseeded choice. Pin that, then bisect `most_acks`.

**The failover is not shown to be slower.** Both commits take about 0.3 s, or about 1.2 s if the killed member led the store, and the table did not record which. One of 13 further kills of the new code took 3.4 s, which is over the target, for no known reason.

`bench/run teams --stride 32`, on 8 sites with 3 seeds each, gave a goodput of 93.61 at f0e1db66 and 93.48 at 42f5c62f. No guard was broken. `many-teams` lost 1.06 points and `itp-early` 0.31, while `large-pods` gained 0.46. Six further seeds gave 93.64 and 93.66, and that loss did not recur. On two of them `itp-pods` breaks the guard, alike at both commits.

## Leads

- `bench/run peak` at 4,000 servers was slower than f0e1db66 in one pair of runs, on an overloaded machine. See [its page](peak-under-everyday-load.md).
- No GPU could be had.
