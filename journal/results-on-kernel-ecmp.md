# Results on the kernel's own ECMP

Real bytes in the lab, with a hash that Hocket does not know, and jobs that declare neither profile nor
pattern.

## `bench/run ecmp`

Four spines. At 778737a, with `--loops 120`, on an otherwise idle machine of 32 cores. The second and
third seed ran at the same time, which overloaded it.

| | must reach | seed 20 | 21 | 22 |
| --- | --- | --- | --- | --- |
| `paths_right` | 0.99 | 62 of 62 | 44 of 44 | 48 of 48 |
| `patterns_right` | 0.95 | 6 of 6 | 6 of 6 | 6 of 6 |
| `loop_error` | 0.02 | **0.028** | 0.009 | **0.0202** |
| `steered_gain` | 1.15 | 1.33 | 1.60 | 1.66 |
| `timed_gain` | 1.1 | 1.12 | 1.10 | **1.08** |
| `worst_gain` | 0.98 | 0.996 | 1.005 | 0.994 |
| gain with 15% jitter | | 0.996 | 1.008 | 0.994 |
| on an overloaded machine | | 1.07 | 1.10 | 1.06 |
| beside jobs that ignore their turns | | 1.03 | 1.07 | 1.02 |
| with clocks 100 ms off | | 1.03 | 1.005 | 1.04 |
| with a third of the jobs ungated | | 1.002 | 1.002 | 1.08 |
| the busiest agent, % of a core | 2 | 1.7 | **2.1** | **2.2** |
| the largest agent, MiB | 60 | 43 | 44 | 44 |

- **Steering** put every flow on its planned spine, and left loops 0.4% above their ideal. The jobs are
  scattered on purpose, one server to a rack, so this is the most that steering can do, not the usual.
- **`timed_gain` is at its target, not safely above it.** The hash decides how much there is to win: free
  loops were 16 to 23% above the ideal, and timed ones 7 to 10%.
- **Timing around jobs with no gate** paid in one run of three. They were drawn at random, and it works
  only where they are [the slowest of those that meet](timing-around-a-job-with-no-gate.md).
- **`loop_error` of 0.028 was probably the benchmark's own.** It took a hindered job's true burst to be the
  one asked for, but unhindered emulated bursts are 1 to 14% shorter than that. It now takes the tenth
  percentile of the job's own bursts. The error of 0.0202 was an overestimate, and is real.
- After these runs the agent's fastest sampling went from 16 to 20 ms, to stay under 2% of a core.

With both changes, seeds 20, 22 and 23 on a shared machine had every path and pattern right, a `loop_error`
of 0.017, 0.008 and 0.012, and agents at 1.3 to 1.4% of a core. The hash's luck differs from run to run, so
these do not show that the earlier misses are gone. `bench/run agent`, whose jobs have gates, gave 43 MiB
and 0.1%.

`bench/run scale` now has an unknown hash, and its 3,000 agents report flows. One run, on a machine with
a load of over 100: no violation, no job replanned without a fault or disturbed by a failover, a failover
in 1.75 s, a storm over in 4.6 s, starts in 49 ms at the 99th percentile, and 757 MiB for a replica.
`ack_p99_ms` was **65**, against a target of 50. It has not been repeated on an idle machine.

One real job: DistributedDataParallel over gloo on four servers, with no gate, had a loop of 492 to 498 ms
by its own clock. Hocket learned 491 ms, and saw its ring run against the order of ranks.

## `bench/run stream`: a miss

At c02a441, with `--minutes 5`, nine labs at once on the same machine. Goodput, with the simulator's
figure for the same workload in brackets:

| seed | `hocket` | `best-fit` | `switches` | occupancy under `hocket` |
| --- | --- | --- | --- | --- |
| 30 | 0.80 (0.81) | 0.80 (0.79) | 0.88 (0.80) | 0.85 |
| 31 | 0.89 (0.89) | 0.90 (0.94) | 0.84 (0.91) | 0.91 |
| 32 | 0.72 (0.70) | 0.88 (0.88) | 0.93 (0.92) | 0.77 |

Hocket beat `best-fit` in none of the three, and `switches` in one. It loses by leaving servers idle, and
the simulator foretells that, so the cause is the queue and not what the agents see. In twelve more
simulated seeds the means were 0.853, 0.821 and 0.847, with Hocket from 0.71 to 0.96. The likely reason is
that jobs here last a minute, while a planner that has seen few end expects hours, and waits for better
holes accordingly.

The queue's rules were changed after that. At f8cc2c9 the same twelve simulated seeds give Hocket a mean of
0.877, and 0.81 at worst.

## Both again, with the later queue

At f1bc76b, each seed on a separate machine of 8 virtual cores. `stream` had `--minutes 9`. A seventh seed
did not run, because two of its three labs drew the same port.

| seed | 40 | 41 | 42 | 43 | 45 | 46 | mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `hocket` | 0.94 | 0.92 | 0.89 | 0.95 | 0.91 | 0.95 | 0.928 |
| `best-fit` | 0.86 | 0.80 | 0.85 | 0.77 | 0.84 | 0.83 | 0.826 |
| `switches` | 0.92 | 0.94 | 0.91 | 0.88 | 0.93 | 0.92 | 0.917 |

Hocket beats `best-fit` every time. Its lead over `switches` is within the noise.

| `bench/run ecmp`, seed | 47 | 48 | 49 | target |
| --- | --- | --- | --- | --- |
| `paths_right`, `patterns_right` | 1.0 | 1.0 | 1.0 | 0.99, 0.95 |
| `loop_error` | 0.009 | 0.006 | 0.004 | 0.02 |
| `steered_gain` | 1.64 | 1.34 | 1.44 | 1.15 |
| `timed_gain` | **1.03** | 1.11 | **1.07** | 1.1 |
| `worst_gain` | 0.993 | 1.003 | 0.988 | 0.98 |
| the agent, % of a core, at 43 MiB | 1.4 | 1.5 | 1.4 | 2 |

`timed_gain` misses in most runs. It depends on which flows the hash brings together, and the timing model
is too hopeful where four or five jobs overfill one link.

## The demo

On two spines the demo's gain depends on which flows the hash brings together, and its placement on what
the planner can expect of spines that it cannot know yet.

| the six jobs | gain in mean loop, run by run |
| --- | --- |
| two families of loops, nothing declared | 1.10, 1.00, 1.00 |
| two families, declared | 1.03 to 1.07 in six runs; unlike loops were put together |
| one family, nothing declared | 1.01, 1.12, 1.11, 1.02 |
| all six between two racks, nothing declared | 1.01 to 1.19 in eight runs |
| **one family, declared** | 1.18, 1.26, 1.20, 1.18 |

The demo now runs the last of these. It was chosen to show the idea at work, and is no benchmark.
