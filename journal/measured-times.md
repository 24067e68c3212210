# Times that the servers measured

## The problem

Release 0.4 timed an attempt by when news of it reached the log, and then corrected that. `Attempt` had nine fields for the corrections and three for
servers that it had given back. The ledger had two more, and each entry a flag. Each correction mended one scene, and a task whose server died, or whose
agent was away, had none. A report said how long a task had run, in whole seconds, but not how long ago it had ended.

## The design

A shim reads its lifetime from `CLOCK_BOOTTIME`, from the start of its own process as `/proc` has it. An agent can read the same start for a shim of any
release. Reports carry two durations, `ran_s` and `ended_ago_s`, and whoever holds a report adds that time. A task's row keeps a `Times`, and the charge,
the dates, fair share, the cost of a stop and the use of a time limit are all derived from the rows. A charge is booked once, when the attempt is over.

`Attempt` went from 57 fields to 33. Twelve are deleted. Nine that outlived an attempt are now the job's (`Totals`, `Habits` and its servers' size).
Three became one record of declined stops, and two one record of a closed attempt. `Job` gained three fields.

## What it gives

One job of 8 accelerators, on a lab of one replica, wrote the date every 50 ms. It ran for about 10 s, or 3 s in the two paused scenes that end well.
The fault lasted for 12 s after its end, or 3 s in the brief pause. Each figure is the error in seconds, from one run of each release on a busy machine.

| scene | 0.4: charge | 0.4: date of the end | now: charge | now: date of the end |
| --- | --- | --- | --- | --- |
| no fault | +0.08 | 0.00 | +0.10 | +0.01 |
| the agent is away | +12.7 | +12.6 | +0.10 | +0.01 |
| the replica is paused for 4 s | +3.1 | +3.0 | +0.09 | +0.01 |
| the replica is paused for 13 s | +0.87 | +0.88 | +0.10 | 0.00 |
| the replica is killed | +0.89 | +0.89 | +0.10 | +0.02 |
| the same, behind a relay | +0.89 | +0.89 | +0.09 | +0.02 |
| a restore | +0.43 | +0.33 | +0.14 | +0.03 |
| a power cut | +12.9 | +12.8 | -0.01 | +0.90 |
| the same, while the agent is away | +12.8 | +12.7 | +0.01 | +0.93 |
| the same, while the replica is killed | -7.6 | +13.3 | -0.01 | +0.91 |
| a power cut and a fence | +13.1 | +13.0 | +0.06 | +13.2 |
| the same, while the replica is paused | -0.65 | +19.4 | **+12.3** | +19.6 |
| the same, while the replica is killed | -0.55 | +20.4 | **+13.2** | +20.7 |

In the last two nothing records when the server died, so it pays until the outage is over. The old figures are near only by chance: 0.4 left out the 8 s that
the job ran in the outage, and added the 7 s until the fence. Five jobs that 0.4's shims ran through an upgrade of a real site were charged 0.20 to 0.34 s too much.

In 100 seeds of the simulation, with 1,555 faults, 48 of 2,794 ends were dated over 1 s late and none early. Applying a task's reports takes
0.36 to 0.44 ms, against 0.33 to 0.41 ms before, in three alternating runs each for gangs of 2 and of 4,096.

## Choices

**A power cut.** Without a record, a job that runs into a failure of the whole site's power pays for the blackout. So each shim overwrites one sector every 0.5 s, with
`O_DSYNC`. That takes 0.11 ms of a core, and 0.7 ms on this disk (10 ms at the 99th percentile). One such file for a whole server would be cheaper, but the agent
would write it, and its absence would go uncharged. The record's own modification time would need a commit of the file system's journal each time.

**Delays that nobody counts.** A report can wait in a paused replica's socket, or in the leader's queue, where nothing adds the time. But a delay only
makes things look later. So an end lies no further from the earliest reported start than the task ran, which dates it rightly in the paused scenes.
That bound is of no use if the uptime has missed an outage, and then the times that relays add are needed.

**A task with no record** pays until its server was found silent. The uptime lacks an outage after which the replicas restarted, so the leader puts that gap, by the
dates, on the servers that it then marks as silent. Taking every gap in the dates for an outage would have let a step of the clock invent usage.

**Its date** is still that of the fence. A server may run on behind a cut, and a job must not be said to have ended while it ran.
For the same reason a reading after a power cut dates the end 1 s later, and never before the silence: the disk may be an old one.

**The planner** hears of a task's real start only if that is over 2 s from its placement, so a usual launch costs it nothing.

**The hourly readings** count a silent server's tasks only until the silence. Otherwise a server that waits a weekend for its fence would put that weekend into
the history for good.

## What failed

- Letting the latest report set a task's start was simpler for migrated records. But a replayed report then moved a start later by 10 s, and a promised start with it. The earliest wins.
- The margin after a power cut first went by the exit's cause. A job can have succeeded while its leftovers still run, and the outside check found one alive 0.4 s after
  its date. The agent now says that a task ended unseen.
- Taking back an estimate from fair share at its face value also takes other usage, which has decayed meanwhile. It is taken back at its decayed value.

## The changed checks

The promise changed from "usage never falls" to "what is booked never falls", so `/v1/usage` shows the booked part, and a CPU job shows its charge.

| check | change |
| --- | --- |
| Fault run: usage never falls | Now of booked usage, with no tolerance. Fair share must show at least what was booked before it last counted. **Looser** for running attempts, as the promise is. |
| Fault run: the least charge | Stricter. It left out every process that met both an outage and a fault of its server, or an outage and a step of the clock. Now all count. One that was lost may be 1 s short. If its record was lost too, it counts until its server may have fallen silent, and after an old or unwritable disk not at all. Those are **looser** than before where there was no outage, since 0.4 charged until the fence. |
| Fault run: the most | Stricter. The 0.25 s beside a job's dates and the 1 s an attempt beside a step of the clock are gone. An attempt whose processes all exited may be charged only 6 s beyond that. There is no bound if a task was lost beside a step of the clock. |
| Fault run: CPU jobs | Exact again. Each has both bounds, and the books must be their sum. |
| The planted double charge | It now doubles what follows a job's end, since the function that it patched is gone. Alone it gave 9 violations, and the planted loss of usage 2,078. |
| Simulation: `charges.py` | New. Each booking is compared with the tasks' true lives, and no end may be dated early. |
| Simulation: the planted trust in an empty disk | It now also keeps the task's times open, as that bug would. Otherwise the check of charges spoke before P2. |
| Simulation: a late launch needs a fault | It reads `launched_uptime_s`, so it passes a launch that is late by 2 s at most. |
| The views' test | It sums the tasks' records in place of what was held between entries. Periods may exceed the total by what was taken back from estimates. |
| The views of 0.4's states | Compared as before, with a silent server's tasks counted until now, as 0.4 did. `shares` no longer counts a gone task as in use. |
| Tests of the core | Those of ages moved to `test_measured_times.py`. A server is believed for a day beyond the dates, where it was not at all. A gang pays for each task until it ends. `Job` may have 48 fields. |

The outside check changed in two functions, and in their planted violations. To make that change again:

- `totals_are_true` demands that the sums of `booked_accelerator_hours` and `booked_core_hours` never fall, in place of `accelerator_hours`, and that no total is below its booked part.
  At the end all four figures must equal the jobs' `accelerator_s` and `core_s` within 0.01 s, where it was 1 s and only for accelerators.
- `jobs_are_charged_for_their_time` takes in CPU jobs. Its lower bound is each task's life less 1 s, as before. It at first excused tasks whose records were lost, and [no longer does](checking-release-0.5.md#a-second-reading-of-the-check).
- It gains an upper bound: from each placement until that attempt was over. If all its processes exited, with no orphan, step, script, or deadly fault, freeze or full disk
  of its servers, then until 6 s after that, plus any pause for copying a disk.
