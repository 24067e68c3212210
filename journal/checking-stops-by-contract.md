# Checking stops by contract from outside

Stops, outcomes, logins, revocation and backups all changed. An independent check ran the real programs under load and
faults, and judged only what clients, jobs and audit files recorded. It has 16 servers and 48 rules, and was written for 9f4f987.

No job was lost, ran twice, shared a slot or published early. Most runs still failed, for the reasons below.

## The extended copy

A copy has six more servers, and eight more rules, for N1 to N4, N8, N9, half of N10 (no false "diverged") and S7 of the
[checklist](../tests/faults/checklist.md). It adds trainers that park, bare or under six kinds of wrapper, jobs that must decline,
saves that raise, revoked users, a secret in each login, and backups under load. The last backup is restored at the end.
It leaves declined stops out of the old rules for stops. N5 to N7 and N11 have no rule of their own.

Each new rule can fail. All 15 falsified records were caught. Five real faults were planted too: in a copy of the product nothing
was frozen, trainers exited instead of parking, revocation held no job and one digest was wrong, and a secret was sent in `env`.
That run tripped six of the eight rules. Those for staying frozen and for backups were tripped only by falsified records.

## Every run

The load is the load average of the 32 cores. "Lost writes" means that a power cut drops what was not synced.

| commit | check | seed | minutes | faults | load | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 25da1e5f | unmodified | 510461 | 5 | 146 | 14 to 39 | 49 of finding 1 |
| 25da1e5f | extended | 620113 | 1.5 | 52 | about 35 | 15 of finding 1; its falsifying then broke for lack of a suitable job |
| ffcf1599 | extended | 731907 | 4 | 106 | about 10 | none |
| ffcf1599 | unmodified, lost writes | 313873 | 4 | 109 | about 10 | 18 of finding 1, 1 of finding 5 |
| e0039519 | extended, planted bugs | 99017 | 1 | 37 | | 114, as intended |
| e0039519 | unmodified, 5 replicas | 842219 | 5 | 151 | about 60 | 104: spoilt by the clock; 1 of finding 2 |
| e0039519 | extended, lost writes | 955301 | 4 | 119 | about 60 | 212: spoilt by the clock; findings 3 and 6 |
| 56bac889 | unmodified | 118733 | 6 | 126 | up to 222 | 1 of finding 2 |
| 56bac889 | unmodified, 5 replicas | 274051 | 6 | 119 | up to 222 | none |
| 56bac889 | unmodified, lost writes | 460927 | 6 | 143 | up to 162 | none |
| 56bac889 | extended | 683419 | 8 | 199 | up to 162 | 1 of finding 4, 1 of finding 7 |
| 56bac889 | unmodified, lost writes | 313873 | 5 | 122 | up to 117 | 4 of finding 2, all of one job |
| 8cc1a13d | unmodified | 397651 | 5 | 145 | up to 117 | 1 of finding 2 |

Seed 313873 had shown a lost log as complete at 9f4f987. It did not in either run, though a seed repeats no races.

In the two spoilt runs the machine's wall clock jumped by 97 s in about three steps, and both clusters stood still for 5 to 6 s at one moment.
The check converts dates with one fixed offset. Fitting the steps from the records was not exact enough, so their rules that use dates remain unjudged.

## Findings

1. **One requeue gave its reason twice in the history,** once in each phase of the stop, and was counted as two. The job was stopped
   once. Mended before e0039519, and not seen since.
2. **The check takes every entry of `stops` for the end of an attempt.** A job declined, trained on, lost a server, and rightly
   failed or used a restart. The check blames the stop. It is outdated by T3, and so is any program that reads `stops` that way.
   A separate field for declined stops was considered, but `declined` stays an outcome. With those entries skipped and
   nothing else changed, the three such records from 56bac889 on have no violation, and all 81 of the check's own falsified records are caught.
3. **A provisional reason stayed in the history.** At a gang's time limit a peer reported first, which gave "is stopping, because it was
   ended on s14", 20 ms before the true reason. Mended before 8cc1a13d.
4. **A trainer was killed unwarned, and the status did not say so.** Its peer lost power 40 ms after a stop was ordered. A6 allows the kill,
   but promises the notice. The stop kept only its worst task's fault, and a lost task has none. Mended in 389ba7a6, after these runs.
   The check would still count the kill.
5. **A requeue came while a peer's shutdown was already ending the gang.** The trainers had their grace of 1 s, and not their save limit.
   The stop is rightly `lost`, but the history says "is told to save", though the warning had been the shutdown's. Not mended.
6. **Bash prints "Killed" into the log after a good stop,** when it is thawed for its traps and finds the parked trainer dead. It reads like a lack of memory. Not mended.
7. **A mistake of the check.** A log was said to be lost 0.25 s after its server was removed, which the check allows only for followed logs.

## The whole fault run

`bench/run faults --at-once 6`, seed 270108, at 56bac889, took 31 minutes beside other work, at a load of up to 222. It had 959 faults and
41,481 acknowledged jobs, and **failed with one violation**: in `half-join` on the cluster of five, no job ran for 36 s. That began after
the second reboot, near the highest load. [An earlier run](checking-the-fixes-a-fourth-time.md) traced such a pause to a replica that had not rejoined
before the next was rebooted. This one was not traced.
