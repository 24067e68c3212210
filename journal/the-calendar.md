# The calendar

The only way to empty servers for a date was to drain them, and a team could be promised none. Draining
a day ahead loses 14 to 21 hours of the cluster.

## One rule, from one number

An entry has servers, two dates, and those whom it is for. The log holds only what was asked (all, a pool, a pod,
a hostlist or a count), and the state holds ranges of numbers. `Request.stay_s` says for how long a job needs a
server, and it may start on another's entry only with that much time left. The validator enforces it.

The planner already had servers that are barred to a job, so the calendar only adds to those (`Request.closed`).
A heap says when each job's set changes. Placing, stops, rooms, kept servers, the baselines and CPU jobs then obey it
with no rule of their own. A room on closed servers is given up, and kept servers are replaced like broken ones.

## What a maintenance of the whole site loses

`bench/run maintenance SITE --notice-h 48 --seeds 1`, in hours of the cluster. There is one seed, so the figures are rough.

| site | can save | have no limit | calendar | draining a day ahead |
| --- | --- | --- | --- | --- |
| Theta's weeks 0, 2, 4, 6, 8 and 10 | | | 0.05, 0.43, 0.75, 0.30, 0.13, 0.55 | 14.1 to 20.7 |
| Theta's weeks 3 and 7 | | | 1.22, 3.32 | 19.0, 20.0 |
| `medium` | 70% | 50% | 4.06 | 19.4 |
| `no-limits` | 70% | all | 8.37 | 18.9 |
| `told-everything` | none | none | 13.6 | 19.9 |

The goal was 2 hours. Theta's mean is 0.84, and **the three generated sites miss it**. Every ten minutes we counted the
idle accelerators that a queued job could lawfully have used: 0.16 hours on `medium`, and 0.37 on `told-everything`. The rest
are idle because no waiting job can be sure to leave in time. Those sites' queues are short, and their limits are 2 to 4 times the run.
With no limit, the loss grows with the notice. In Theta's week 7 only 0.5 hours more were idle. 2.2 went to jobs that overload their own links.

### No order of starts wins it back

An independent check asked whether that loss can be avoided. With these jobs it cannot: nearly every job that may lawfully start does.
A model with no network, which only counts accelerators, gives these idle hours in the 48, for seeds 0, 1 and 2. (It has 0.1 to 0.7 with no maintenance.)
The last column is a bound for any scheduler: from the announcement on, the site has endless servers, and every lawful job starts as it arrives.

| site | backfill, as Slurm's | the longest stay first | the bound |
| --- | --- | --- | --- |
| `medium` | 5.06, 4.12, 1.84 | 5.10, 4.17, 1.47 | 5.10, 4.16, 1.44 |
| `no-limits` | 9.62, 8.60, 6.54 | 9.64, 8.63, 6.21 | 9.64, 8.63, 6.21 |
| `told-everything` | 14.48, 10.37, 11.23 | 14.49, 10.06, 11.38 | 14.49, 10.06, 11.38 |

Backfill can be a little under the bound, since it alone ran otherwise before the announcement, and had more work left.
The simulator agrees, on seed 0. These are the hours of work done, and in brackets the hours unused:

| site | Hocket | with claims times the stay, so that short and stoppable jobs go last | `switches`, as a tuned Slurm |
| --- | --- | --- | --- |
| `medium` | 42.95 (4.96) | 42.94 (4.98) | 42.69 (4.14) |
| `no-limits` | | | 38.46 (9.25) |
| `told-everything` | 33.58 (14.42) | 33.58 (14.35) | 33.59 (13.93) |

So that rule gains nothing, and is not in the planner. By the benchmark's measure `switches` loses less (-0.55, 4.71 and 7.67 hours),
but only because it does less without a maintenance. What helps is more lawful jobs: checkpoints, restarts, and tighter limits.

## Jobs with no limit

| option | why or why not |
| --- | --- |
| It waits, as under Slurm. | Chosen if it can neither save nor restart. Its user is told on submitting, and the operator on making the entry. |
| It starts, and runs into the entry. | The entry would promise nothing. |
| It starts, and is killed at the entry. | It may not be safe to run again, and would lose days. |
| It starts, and is queued again at the entry. | Chosen if it allows restarts. The attempt records the date, which no later change brings forward. |

That last lever by itself, with every job allowing restarts (`--restarts`), and a cut attempt counted as wholly lost:

| time that must be left (`LOAN_S`) | never | 24 h | 8 h | 4 h |
| --- | --- | --- | --- | --- |
| `medium` | 4.06 | **1.07** | 2.24 | 2.41 |
| `no-limits` | 8.37 | **1.18** | 1.51 | 1.30 |

## The other cases

- **Jobs that run already** are named in the answer and the listing. Only those that can save are stopped. One that declines stays.
- **A dead server** of a reservation by count is replaced after 30 s of silence, by one that is free soonest. Named servers are not.
- **A job may outlast its reservation.** Slurm kills it. Here it is as any job that had started then, and later entries still bind it.
- **A reservation that ends or is removed** leaves its waiting jobs in the common queue. That is derived from the calendar, so no job's record changes.
- **The latest start** is found in the first of the job's phases with sure room, and is brought forward to before further servers close.
  A job that is shut out for over a day is not first, or a month's reservation of one server would leave all others without a promise.
  A change of the calendar or an extension may put a promise off, and the job's history says so. Refusing the operator would be worse.
- **Only operators** change the calendar or extend a job, since users could otherwise backfill with a short limit and then stay.
- **A new leader** has the calendar in the state. Dates go by its clock, so ended entries are kept: at first, a clock that jumped ahead deleted them.
- **A restore** forgets later entries. It may bring back a shorter limit, which would have killed an extended job at once, so limits have versions and a shim takes only a higher one.
- **Shims enforce the new limit alone**, and give notice again. An extension in the last 6 s is refused, since a lost agent could go unnoticed for so long.
  So is one of an attempt whose shims are of 0.2.

## What it costs

Without a calendar, three seeds of `medium` give the same goodput to every digit before and after. The planner took 70.1 and 70.6 s of processor time.

On 100,000 idle servers, in processor time on a busy machine, once each: the commands have 63 to 96 bytes. Applying one takes 0.3 ms for the whole site,
32 ms for a list of 20,000, and 174 ms to choose 16,384. Replacing a dead server takes 132 ms, since it ranks the whole pool.
With 20,000 jobs queued, a start takes the planner 32 ms with no entry, 38 before a maintenance, and 59 with those two reservations as well.

## Mistakes

The validator at first took any `--stoppable` job as able to leave, even with no checkpoint. The planner was stricter, so only a test of the state machine showed it.

An independent check ran random streams with CPU jobs, ranges, restarts and kept servers as well, and restored a backup in a lab. It found and mended these:

- A user could keep a job that had to leave for an entry, by giving it a limit of a month. From no limit, that counted as shortening.
- A job that was shut out for days, or taken into a reservation, kept its first place, and later displaced the job that had been promised a start meanwhile.
- A job that could be stopped again, since its recipe had saved, stayed shut out past its latest start.
- A job that was shut out for days hid all others of its size, which then got no latest start.
- A CPU job of a tenant that was over its quota of accelerators was refused and placed again without end.
- A count took servers that would be under maintenance, and a count of a list or a pod was mended or grown from outside it.
- After a restore that forgot its extension, a job could not be extended again, and was not named as in the way. It is now named once it outlives its old limit, and cannot be sooner.
- Estimated starts ignored the calendar. They now follow each job's phases, and count free servers that are closed to it as taken.
  With 1,000 different limits on 100,000 servers, a forecast takes 16 ms with no entry, 58 with one and 160 with 64.
- The simulation of replicas excused every pool's promises after any extension. It now excuses only those of the same pool that the job could outlast.
