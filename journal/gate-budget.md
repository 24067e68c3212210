# No plan may harm a job

## The problem

A job that only slept declared a loop of an hour, 99.9% of it burst. Its neighbour, with a loop of
400 ms, got a period of 167 days, and stayed in that hold after timing was switched off. In an ordinary
simulated week a loop of 447 ms got a period of 1,171 ms. The planner minimised the servers lost by a
whole group, and a small job can lose at most its own few servers. The gate slept for as long as it
was told.

The promise is now that no plan costs a job more than 5 points of its time beyond running free,
whatever its neighbours declare or report.

## Why a check in the planner is not enough

What running free costs is worked out from what the neighbours say. A neighbour that claims a loop of
460 ms and sends nothing makes 15% of padding look like a bargain. From declarations alone it cannot
be told from an honest job.

| option | why not |
| --- | --- |
| Never pad by more than 5% | Loops of 400 and 440 ms could not be timed, and they gain most. |
| The planner pads more only for a job whose own reports show collisions | It needs a scheduler, is lost at a failover, and goes stale when the neighbour goes quiet. |
| Each gate weighs its holds against its shorter bursts | A fast server waits for a slow one inside its burst, so servers disagree. The one that still holds then spoils the other's measurement of running free. |
| **Each gate weighs whole loops, against its own free ones** | Chosen. A loop ends at one moment on all servers, so they agree with no message. |

These were weighed on paper, and only the last was built. [`rule.py`](../src/hocket/gate/rule.py) has the
rule. The planner also refuses a timetable that it expects a gate to set aside: one that costs a job
over 4.5 points and more than running free. It believes that rivals double a burst at most.

Running free is both the fallback and the measurement. So a plan that needs more than 4.5 points
begins with 16 free loops, unless the job has just made them, and again every 2,048 turns.

## What it costs

Mean goodput on a narrow fabric, over 24 or 32 seeds (standard error 0.06), with the planner of 4fc07e7:

| | goodput | lost to collisions |
| --- | --- | --- |
| no limit, plain rule | 96.88% | 0.12% |
| the limit as first written, plain rule | 96.75% | 0.27% |
| the same, with the gate's budget | 96.66% | 0.33% |
| the limit as it is, plain rule | 96.97% | 0.14% |
| the same, with the gate's budget | 96.88% | 0.18% |

I took the first loss for the price of fairness, and loosened the limit in two ways, for nothing. It
was a bug. The search is steered away from unfair timetables by a large penalty. A newcomer often
makes the plans in force unfair, so that penalty was counted both in what the newcomer costs and in
what timing saves. Timing then seemed to save nearly all, and jobs were placed beside strangers.

The budget's own 0.09 is partly the simulator's stride, which makes 16 free loops stand for 128.

## Closing the loop

A replay of two jobs on two servers each, with the real rule, learner and planner: 400 timed loops
against 400 free, learning included. The mean loop free over timed, as the mean of 24 or 32 seeds:

| | no budget | budget | and the planner's check |
| --- | --- | --- | --- |
| one server's clock 100 ms behind | 0.929 | 0.982 | 0.988 |
| one server's clock 100 ms ahead | 0.975 | 0.996 | 0.991 |
| plans made meanwhile | 19 | 18 | 5 |
| jitter 25% | 1.000 | 0.996 | 0.997 |
| jitter 11% | 1.068 | 1.057 | 1.056 |

The first column also has the plain rule, which accounts for some of the last row.

- At first the budget blamed a plan for slow compute. In a slow spell gates gave up, and 17 to 23% of
  loops ran free at 11% jitter. With compute taken out of the sum it is 13%.
- The planner's check first also freed a group as soon as one gate had run free for 64 loops. Beside a
  neighbour that ignores its turns, that cut the gain from 1.13 to 1.03: the timed job pushes the other
  into step. Now only time that is really lost counts.

In real bytes, the timing parts of `bench/run ecmp`:

| | jitter 15% | overloaded | turns ignored | clock 100 ms off | no trouble |
| --- | --- | --- | --- | --- | --- |
| seed 0, busy machine, 4fdc6bb | 1.008 | 1.062 | 1.076 | 0.999 | 1.033 |
| seed 1, idle machine, 77ec1d8 | 0.988 | 1.150 | 1.028 | 1.009 | 1.098 |

Three runs in which nothing was timed gave 0.981, 1.001 and 1.004, so that is their noise.

Why only 1.033 with no trouble? In a rerun of that seed, two of the three groups gained up to 16%
a job. In the third, four jobs needed 600 ms of one link in every loop of 490. For those profiles the
planner picks a period of 587 ms, since pair by pair it sees only small overlaps. They collided and
skipped for 30 loops, were set free, and lost 2 to 5%. Forbidding timetables that overfill a link made
such groups worse in a replay (1.065 against 1.094): the planner then leaves one job out, and is too
hopeful about a group with a stranger on its link. **That misjudgement is still there.** Five jobs of
30% on one link get 0.92 under the plain rule, and 0.98 with the budget.

The budget adds to the gate's own time. On a busy machine, three runs each, the median with cold caches
went from 19 to 47 µs to 31 to 52 when free, and from about 52 to between 60 and 82 when timed.

## What is not promised

A job that overstates its own loop, and never reports, is padded to what it said. The first run of
the `lying-neighbour` schedule showed that: the liars were held for 10% of their time. The checker now
judges only honest jobs.
