# The second checks of 0.6

This page records what checked the changes from 0cbb1f61 on. The machine was shared throughout, at loads of 50 to 300 on 32 cores.

## What independent tests found

Three tried the product as it was, and five then tried the fixes. Each find has its page in [bugs/](bugs).

| part | finds | caused by a fix for 0.6 | of note |
| --- | --- | --- | --- |
| the core, against every promise | 3 | 2 | An extension of any job could add the maximum delay twice. |
| clients, guests and checkpoints | 9 | 3 | Five lost a checkpoint. |
| [a full site](operating-a-full-site.md) | 3 | 0 | A restore took 18 minutes. |
| the fixes of restores | 6 | 4 | A dead server could not be removed, so jobs stayed held. |
| the fixes of voids, epilogs and clocks | 6 | 3 | No acknowledged entry was voided. |
| the fixes of saves | 6 | 6 | All hit sound jobs that work on 0.5. |
| the fixes of steps and turns | 3 | 3 | A bare signal killed a trainer in its save. |
| the fixes of the queue, and second mends | 4 | 4 | All came from one commit. |

So 25 of 40 came from fixes. **Four fixes were undone,** since their new bugs were worse than the old, which are known issues again:

- an eviction's run of a `B:` trap
- the cut at two thirds of the grace
- the `rm` that spared a save
- the early warning of later components

Each of them guessed what a script means, or signalled past the shim. No independent test has tried the last mends of steps and of the queue, or the last form of the rule for unconfirmed limits.

## Tests that failed now and then

| test | cause |
| --- | --- |
| a paused shim | The product, in two ways: it [judged a late clock by an old look](bugs/a-pause-of-the-shim-made-a-success-a-timeout.md), and [had no limit before its first word](bugs/a-shim-paused-before-its-first-word-had-no-limit.md). |
| the warning of a long check | Probably the product: [one costly scan blinded the shim](bugs/one-costly-scan-blinded-the-shim.md). |
| a job placed on a wrong guess | The product. It was moved only if noise overrated one link. |
| an entry's work, for "a member leaves" | Probably finalizers of an earlier test's garbage, which were counted. The collector is now off while it counts. |
| the runbook's restore | The test. It compared usage at a date within an hour, which is interpolated. |
| a state that is being loaded | The test. It needed half a core. |

## Changed checks that a second reader found looser

Second readers went through the changed tests, by reading. The others are as strict or stricter.

| check | how |
| --- | --- |
| `simulation/latest_starts.py` | A new promise may be put off once by an extension that its planner had not seen. Any lateness is excused of a part that was placed before its set was ready. |
| `simulation/hooks.py` | A lone task may begin beside an epilog for other slots. CPU tasks' starts are not checked. |
| `simulation/idle_room.py` | Lent slots count as busy for an owner in its pause. |
| `generated/checks.py` | A wide set's list of parts may still be late, though now only while it is being stopped. |
| `test_the_runbooks_restore.py` | An hour's usage may differ by what the backup had. The total and the idle time have tighter bounds. |
| `test_metrics.py` | It waits out a 429. |
| the fault run's `dead-leaf` | It lacks the scene in which `when_stalled` is on and no job has stalled. The simulation has that. |
| `test_work_of_orders.py` | A running set's move may cost an order for each server. |
| `slurm/test_json.py` | It no longer compares the default of `requeue`, in which Hocket now differs. |

## The fault run

The new seed 930281 of 72abdd96 had 1,134 faults and 59,010 acknowledged jobs, in 34 minutes, and **no violation**. It was not alone on the machine, and the second mends came after it.

**The schedule `extension` never reached its scene,** so the run as a whole did not pass. It waited for an extension to be acknowledged beside a dead agent, which the product now refuses to do on purpose.
It now sends the same one request, sees the new limit in the log, and has it confirmed once the agent is back. It then passed alone, once. No second reader has checked that change.

## The outside check

It first ran at 56cc90b1, before the fixes: seeds 3301 to 3303, with lost writes, with five replicas, and with every server behind a relay. Its 44 violations had no lost or doubled job. The tester traced the three of each kind that it prints.

| violations | reading |
| --- | --- |
| 24 | Lines of the audit log. One was [a bug](bugs/the-audit-log-called-a-delivered-signal-refused.md), and the others that were read are documented. |
| 10 | It has 0.5's rule for failed prologs. |
| 5 | It does not know late hours, or is stricter than the promise on a date or a limit. |
| 5 | The tester's own `hocket trust-machines`, without which [the check hung](bugs/a-follower-of-a-forgotten-job-got-no-final-answer.md). |

It then ran on the last source, with seed 3399 and 3 minutes of faults, and ended by itself. **It found 71 violations.**

| violations | reading |
| --- | --- |
| 54 | A finished job's new field `runs` differs between answers. A status has it, and a list only if asked. That is a known issue. |
| 11 | Totals exceed the sum of the jobs. The differences that it prints equal the late hours. |
| 2 | Two parts of a set "ran twice". They followed the first part's restart, and were held for their user's failed prologs meanwhile. The check looks for the words "is queued again", which a held job lacks. |
| 2 | Jobs whose prologs failed three times were not held. Probably 0.5's rule again; not traced. |
| 2 | Charges are too low for tasks that ran on unheard. Both are shown as `charged_at_least`. |

## The scripts of known bugs

On the last source, 162 of the 163 scripts that need no idle machine pass, in one run. The other [cannot set its scene](scripts-of-earlier-releases.md). Those on a full site's limits were not run.

## CI

The first run had four failures, each of which repeated. One was [a bug of the product](bugs/a-hidden-gate-file-hid-hangs.md). The second, on 2b45acbe, passed in 18 minutes, with 11,806 passes and 99 expected failures. Both clones were new, but had their tools installed ahead.

## A GPU

Two tries got no machine, so nothing has run on a GPU.
