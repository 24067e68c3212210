# Checking the fixes a fourth time

This is the last check, after [the third](checking-the-fixes-a-third-time.md). In no run under faults was an acknowledged job lost, an attempt started twice or a slot shared,
outside what a restore may forget. **But promises are still broken:** a `--requeue` script can get an attempt that it did not ask for, and the README lists the rest. And our own fault run missed deadlines each time that it ran as a whole.
The code last changed at 9c3cce5. The machine has 32 cores.

## Our own fault run

| commit | seed | clusters | load | faults | jobs | violations |
| --- | --- | --- | --- | --- | --- | --- |
| a0a88a0 | 83001 | all | 150 | 974 | 41,416 | **6**: 5 deadlines, 1 of the test |
| a0a88a0 | 83002 | all | not read | 921 | 40,491 | **7** deadlines |
| 9c3cce5 | 83003 | all | not read | 757 | 39,899 | **11**: 10 deadlines, and a change of leader in a flood |
| 9c3cce5 | 83003 | 3, 7 and 9 | 45 | 352 | 9,781 | 0 |
| 9c3cce5 | 83003 | 0, 1, 11 and 14 | 35, but briefly 880 | 418 | 16,059 | 0 |

Every schedule set its scene. The two commits differ in one line of `hocket exec`, and in the test below. The last two rows have every cluster that had a violation, with fewer
beside it. They suggest that the machine is too small for the whole run, and do not cancel the other rows.

- **Deadlines.** No job ran for 15 to 37 s eighteen times, thirteen of them on the cluster that trusts its disks, whose [cold start](bugs/cold-start-misses-its-deadline.md) has 15 s. Four answers took 7 to 8 s.
  We traced one: in `half-join` a replica took so long to rejoin that the schedule's next reboot left two of five, and the store rightly waited.
- **Of the test.** `reads-when-full` took a dying replica's broken connection for its successor's answer. It now waits for a real one. An independent reader found that as strict.

## The outside check

It ran unchanged at baf113c, for 5 minutes each. After that the callbacks, `logs`, `exec` and the wait for a restore changed.

| seed | replicas | options | faults | jobs | violations |
| --- | --- | --- | --- | --- | --- |
| 82001 | 3 | | 117 | 2,119 | 0 |
| 82002 | 5 | lost writes | 149 | 1,681 | 0 |
| 82003 | 3 | trusted disks | 123 | 2,065 | 0 |
| 82004 | 3 | lost writes | 148 | 2,114 | **2** |
| 82005 | 5 | both | 145 | 1,960 | 0 |
| 82006 | 5 | | 148 | 2,037 | 0 |

We and an independent reader take both for the check's errors. A server stayed unready with a full disk: by inference, a power cut had undone the check's unsynced deletion of its filler.
And a step ended with its job's stop, 13 ms before the trainer noted the same signal.

Of the 133 scripts for the bugs that reviews found, 130 show theirs mended at 9c3cce5, and the same 3 can no longer set their scene.

## The independent check

It judged running clusters against [the checklist](../tests/faults/checklist.md), at a load of 35 to 230. *Wide* runs are as before. *Core* is new: racing writers and replayed tries, and every replica's answers compared.
*Alike* is new too: a job of two servers must end as it does with no fault.

| commit | seed | kind | faults | jobs | violations |
| --- | --- | --- | --- | --- | --- |
| 8a6e9ae | 81001 | wide; clocks, fencing, lost writes | 102 | 1,137 | 1 of the check |
| 8a6e9ae | 81002 | wide; 5 replicas, trusted disks, lost writes | 113 | 1,519 | **1**, [the wrong server blamed](bugs/own-failure-runs-again.md) |
| 8a6e9ae | 81003 | wide; restores | 82 | 343 | 0 |
| 8a6e9ae | 81004 | wide; an upgrade from 249946e | 87 | 842 | **1**, half a model, while the earlier release still ran |
| 8a6e9ae | 81005 | plain; 5 replicas, lost writes | 132 | 1,587 | 1 of the check |
| 8a6e9ae | 81006 | wide; long partitions | 55 | 1,314 | 12 of the check |
| 8a6e9ae | 81010 to 81013 | core | 142 | 1,303 | 0; a planted bug was caught |
| 8a6e9ae | | alike, three times | | 247 | **13** of that blame; 4 of the check |
| f25dfa4 | 81020 | wide; fencing, lost writes | 83 | 1,274 | **2**, of [one job at its limit](bugs/limit-after-training-fails-a-script.md) |
| f25dfa4 | 81021, 81022, 81026 | wide; restores; trusted disks; an upgrade from 8a6e9ae | 240 | 2,477 | 0 |
| f25dfa4 | 81023, 81024 | core, alike | 29 | 379 | 0 |
| cb70c75 | 81027 | wide; vouching, blackouts | 81 | 692 | 0 |
| cb70c75 | | alike | | 33 | **2** of that blame |
| 9c3cce5 | 84001 to 84003 | wide; fencing; restores; trusted disks | 268 | 2,568 | 0 |
| 9c3cce5 | 84004 | core | 48 | 287 | 0 |
| 9c3cce5 | 84005 | alike | | | **2** of that blame, after a silence of over 15 s |
| 9c3cce5 | 84006 | the scenes of its finds | | | **1**, [a withdrawn job that was at work](bugs/withdrawn-job-had-run.md) |

Its scenes also found wrong exit codes for several servers, a submission that outlasted its 15 s, and replicas that listed the queue in different orders. Those are mended. A wrong clock still names the wrong rank.
Its author loosened three checks after the alarms above: for the last line of a withdrawn gang's history, for a job placed on a server that had just rebooted, and for `/readyz`, which takes 5 s to doubt.

| how | lines, each in its main clause |
| --- | --- |
| in the runs | B1 to B4, B6, C1 to C4, P1 to P16, K1 to K6, K8 to K11, S1 to S4, S7 to S14, A1 to A4, A6 to A15, A17 to A20, Q1, Q5, Q8 to Q13, T1 to T5, G2, G4, E1, E2, E4 to E6, E8, E9, U1 to U8 |
| in scenes | B5, S5, S6, A16, Q3, T6 with plain PyTorch, G1, G3, D2 to D5, and B7's stale leader |
| in part | A5, Q4, Q6, Q7, T7, E3, E7, U10, D1 |
| not judged | B7's 3,000 agents, K7's quota, G5, G6, Q2, U9, the alerts and the dashboard |

## Testers and reviews

Two reviews read all that changed in `src` from 4c3e1ae to 8a6e9ae. They and the testers of the clients and the operator's tools found more bugs, most in Lightning's callback. Other testers then attacked the fixes,
and found that many made some other case worse. Four were undone for that: for [a stream's first batch](bugs/stream-loses-its-first-batch.md), [reloaded loaders](bugs/reloaded-loader-differs.md),
[forgotten gangs](bugs/forgotten-gang-waits-for-a-dead-server.md) and [elements' names](bugs/four-in-the-command-line.md). The last few small fixes were only read, and the last line by nobody else.
**The testers never ran out of bugs**, so expect more, above all in the callbacks. Seen once and not explained: in a script with two `fit`s, a stop at the first one's last step changed the weights.

One review also judged every change to the fault tests since 4c3e1ae. No seed, deadline or old waiver changed. It accepted six changes that are looser or easier:

- P2 excuses a gang that was withdrawn from standby, and P7 accepts an order that a peer passed on.
- A planted bug has 900 s to be caught, where it had 120.
- Each rig has its own share of the processors.
- The scenes with half a gang have no running processes, and those with restores have new keys and 30 s more.

## The tests

As another user than root, on a fresh clone, `make demo` worked twice, and `make test` failed twice, by one test each time. One lost its port to another worker; each worker now has ports of its own.
The other's made-up clock was moved, by inference, by a thread of an earlier test; each thread now has its own.
