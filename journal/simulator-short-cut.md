# The simulator's short cut

## The problem

A day and a half of the reference site is about a hundred million loops. Tuning the planner takes
hundreds of runs. And the decision log must hold up when it is scored again loop by loop, so a
finish time has to be the one that the job's real speed gives.

## Options

**Simulate a component for a while when it changes, then extrapolate.** This was the first plan. We
did not build it. Under best-fit most events touch one large component, so each would pay for a
warm-up and a sample of all of it. It also has two biases that are hard to bound. Near-equal loops
beat slowly, and a short sample sees part of one beat. A timed job skips once in hundreds of loops,
and a sample that starts in step sees too few skips. It would need a second engine to check it.

**A stride.** Run one unbroken simulation, and let each loop stand for k real ones. Nothing is
restarted, so beats and skips come as often as they should. With k = 1 it is the exact replay, so
there is one engine. We chose this.

Each run below was replayed exactly, with other random numbers, over its whole window
(`bench/run fidelity --hours 24 --seeds 1 --stride K`). The workloads were the original
`tallow-full` and `narrow`, and the presets `short-lived` and `narrow-wrong-profiles`, each under
`best-fit` and `hocket`. Figures are the worst of those eight runs.

| stride | goodput error, points | finish error, p99 | finish error, worst job |
| --- | --- | --- | --- |
| 1 | 0.03 | 0.7% | 4% |
| 8 | 0.04 | 1.9% | 28% |
| 32 | 0.12 | 3.9% | 35% |

The first row is the floor: two exact runs differ by that much. On `tallow-full` at stride 8 no
finish was off by 1%. The worst jobs at 8 and 32 are in `short-lived`, where a job can last 20 s
and so gets a handful of simulated loops. Over a single hour of `tallow-full`, 3 seeds of each
policy, the error was at most 0.03 points. The limit we were set is 1.

Goodput would allow 32. We took 8, for the finish times, and because hosts' reports are k times
late. The simulated figure was the higher one in all 24 runs, by those few hundredths. A replay
gives a job no credit past its last loop and cuts off a late one, so noise can only lower it.

## A wrong guess: sharing would be cheap

We expected a microsecond for each burst. The first version (d75b1ad) gathered every job reachable
through overloaded links and filled them up from zero. In a crowded cluster that is most of the
component, twice a loop. `tallow-full` took 69 s under best-fit and 424 s under first-fit.

Now each link keeps the speed at which it is full, and a change spreads only while speeds change
(406b5f3). At stride 32 the same runs took 5 s and 13 s, where a quarter of the old times would be
17 s and 106 s. At stride 8, best-fit takes 22 s of one core and first-fit 74 s. The method is less
obviously right, so a test holds it against a plain-Python model on random clusters. It agreed on
all 4,000 that we tried.

Numba's cache notices only changes to a function's own file. An edit to the gate rule would have
left the old rule in the simulator, silently. The cache's name now carries a digest of the sources.

## Against a separate implementation

The design came with one run of each baseline from another simulator. Ours are the median and range
of 5 seeds on the same files, in percent.

| | best-fit, ours | theirs | first-fit, ours | theirs | no limits, ours | theirs |
| --- | --- | --- | --- | --- | --- | --- |
| `tallow-full` | 80.7 (80.3 to 83.0) | 83.5 | 68.3 (67.9 to 70.2) | 69.7 | 99.5 | 99.5 |
| `tallow-day`, efficiency | 94.0 | 94.3 | 65.6 | 65.4 | 100 | 100 |
| `narrow` | 70.7 (68.8 to 72.2) | 71.1 | 56.6 (53.4 to 59.5) | 59.0 | 98.0 | 98.2 |

All are within the 3 points asked for, but best-fit on `tallow-full` only just. A weak baseline
would flatter us, so we looked. The rules can be read two ways in two places, and we tried both,
with 24 seeds each at stride 64:

| best-fit | median | deviation | range |
| --- | --- | --- | --- |
| as built | 81.7 | 0.9 | 80.2 to 83.1 |
| a small job opens the lowest idle server, not one in the tightest rack | 81.5 | 1.0 | 80.1 to 83.3 |
| a reservation's spare counts every job due by then | 81.5 | 0.9 | 80.2 to 83.1 |

No reading is better than ours. Their 83.5 is just above our luckiest seeds, so it may be one good
run; we could not tell. The lesson is that the seed moves best-fit by 3 points, and one run proves
little. (The third reading did matter on a real log, and is now the one in use: see
[baselines and the limit](baselines-and-the-limit.md).)
