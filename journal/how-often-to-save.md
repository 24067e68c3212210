# How often to save

A job of 2,048 servers loses one about every three hours. If it saves hourly, each fault costs it half an hour, which
is a sixth of its time. Young's interval, `sqrt(2 * stall * time between faults)`, is 8 minutes for it, and costs 4%
in saves and lost work together. The owner knows the stall, and only the scheduler knows the site's rate.

## What it gains by itself

A site of 3,000 servers on which four jobs of 512 to 2,048 servers offer 60% of the work, for five days, with faults
drawn from the trace's statistics. Jobs save hourly by themselves, at 10 s a save. The stride is 32. No other answer to
faults was built yet, so a failed job still lost its servers.

| seed | goodput, without and with | huge jobs' time that trains |
| --- | --- | --- |
| 0 | 83.6, 88.6 | 59%, 74% |
| 1 | 88.7, 91.0 | 60%, 71% |
| 2 | 91.5, 93.6 | 75%, 88% |
| 3 | 87.3, 91.1 | 70%, 75% |
| mean | 87.8, **91.1** | 66%, 77% |

That is 3.3 points, with a standard error of 0.7. A prototype that was given the true rate gained 4.8 on other draws.
The first advice to the largest job was 459 s, and it moved between 327 and 491 s as the site's faults were counted.

With saves of 120 s, twelve times the first guess, two seeds gained 2.4 and 0.4 points (81.0 to 83.4, and 85.6 to 85.9).
The simulator holds the wrong guess for a whole first attempt, which the library does not.

## Whose faults count

- **Every failed attempt.** Rejected. Small jobs crash by their own bugs far more often than their servers break, and
  would have the largest job save every minute.
- **Every server that goes out.** Rejected. Upgrades, drains and warnings that a job left in time all cost it nothing.
- **Attempts that the hardware ended, over the time that tasks ran.** Chosen. It is what the formula wants. It misses
  faults that no health check shows, but a rate that is half the truth costs only 6% more than the best.

The time is counted at each entry and not at each attempt's end, or a site with one long job would never learn that it
is sound. A prior of 4 faults in 1,000 server-days lets a site of 3,000 servers speak for itself within a day.

A power cut ends every attempt at once. On 3,000 servers that could be 18 times the faults that the estimate holds, and
would shorten all intervals for weeks. So ten minutes count at most two faults more than ten times the expected number.

Entries of earlier releases count nothing. At first they did, and the test of old logs showed that a replica which
replayed them and one which loaded a snapshot would have had different digests.

## A stall that is not known yet

- **The length of the last stop.** Kept only as a fallback, since a first attempt has had none.
- **New advice from the scheduler during the attempt.** It needs a message to each of 16,384 servers, and a variable
  cannot change anyway.
- **Give the attempt the time between faults too, and let the library time its saves.** Chosen. Bad advice lasts for
  one interval. The first server reports the stall when it has changed by a quarter, for the job's later attempts.

So the first guess should be low: it then costs one early save. The simulator fixes an attempt's interval at its start,
and learns a stall only from an attempt that has saved, so there a wrong guess lasts for the whole first attempt.

## One step for all ranks

Each process has its own timer. Its flag shares the all-reduce that asks about stops, so a step costs nothing more.
Intervals in steps were rejected: they need the ranks to agree on a step's length.

## What an unasked save could harm

| harm | answer |
| --- | --- |
| A marked checkpoint replaces a sound one, and the restart refuses it. | No advised save while the checks object. It is tried again between epochs. |
| A restart resumes with state that the checks missed. | The next step is recorded, and replayed, as at a stop. |
| A hook that draws random numbers makes the result depend on the clock. | The generators are put back. |
| The Trainer's `save_total_limit` pushes out the user's own checkpoints. | An advised one is marked, set aside before the next save, and then removed. |
| With `--restart-if-hung`, each long save is taken for a hang, for ever. | The library tells its shim that it saves, which excuses it up to the save limit. |

All 243 cases of the callbacks' test scripts were run with a save at every step and two crashes. None gave another
result. Three failed aloud, since their hook makes a folder that the crashed attempt had already made.

A folder of its own for the Trainer's advised checkpoints was rejected: scripts' hooks write to `checkpoint-N` by name.
