# An independent check of vouching relays, readers' indexes, loans and sets

The tester had written none of that code. The outside check of 0.4 was changed again as [measured-times.md](measured-times.md) and [checking-release-0.5.md](checking-release-0.5.md) say, and then extended to 45 agents.

| new load or fault | what must hold |
| --- | --- |
| All replicas are killed, paused, parted or off for 6 to 22 s. Meanwhile idle servers die, reboot or are replaced, and a relay may be paused or cut off. A job is aimed at each. | None is placed on a server that died over 3 s before the outage ended. Each sound server gets its job. |
| A relay is cut off from only the replicas, or only its agents, for 8 to 25 s. | Nothing is placed on a server that has been off for 8 s, or 24 s beside such a fault. |
| One user alone drains, fills and empties a server. Another renames and cancels the elements of an array. | Eleven views of the server and five of the array show the last acknowledged change, at any replica. |
| An operator pages through servers, groups and rows. | Each server is there once, and each job that waits or runs. |
| Borrowers and owners, also around a restore | P19. No eviction or stop fails a forgotten job, and each further run has its own release. |
| Sets of unlike parts | No part begins alone. They end together, unless they fail apart. |

All 241 planted violations of its 100 checks are caught.

## Every run

Other work kept the machine's 32 cores at a load of 30 to 120. Each planner had yet to compile.

| seed | commit | minutes | kind | faults | jobs | reports |
| --- | --- | --- | --- | --- | --- | --- |
| 810101 | e275afd0 | 3 | outages, restarts and cuts | 118 | 2,262 | 6: no start for 23 s, a slow first start, and 4 errors of the new load |
| 810202 | 2b5c5ec6 | 8 | all agents relayed | 314 | 5,134 | None |
| 810303 | 6a83f090 | 4 | lost writes, and the first sets | 157 | 3,053 | 79: no start for 21 s, and 78 of a part's `parts` |
| 810404 | af4f43a7 | 5 | 5 replicas, 10 outages, cut relays | 106 | 3,121 | 136: 135 of `parts`, and an aimed job that never began |
| 810505 | 89653770 | 5 | trusted disks | 224 | 4,917 | 181: 180 of `parts`, and a dependency on a set |
| 810606 | 89653770 | 2 | only full memory, and no restore | 39 | 3,379 | 122: 120 of `parts`, and 2 of a broken latest start |
| 810707 | 6cde50ce | 2 | the same, after that mend | 37 | 2,880 | None |
| 270280 | 1e13022d | 8 | all kinds, with stricter excuses for sets | 349 | 6,093 | 3: the site's command never heard of two jobs, and one early time limit |
| 729400 | 6c4cf2dd | 4 | all kinds, with no restore | 180 | 4,182 | 4: one job killed unwarned (2), and two charges |

**Two jobs were never announced.** They were neighbours in the log, just after an outage, and three earlier jobs were told twice. The leader notes how far it has got, in numbered rounds.
If a note's outcome was unknown it wrote another for that round, and then took the log's note for its second one. Counting on from there skips jobs. That is from reading, and a test shows it, but the run's log was not replayed.
It now starts afresh unless its runs follow on from the log's note.

**The last run's four are not mended.** Job 2036 met its time limit just after one of its two servers lost power and the other was cut off. Its remaining rank was killed with no warning.
That may be the rule that no trainer is told to save while a server is not held, but it was not traced. Job 1815 is the known undercharge of a fenced job on one server, by 0.6 s.
Job 2301 was charged 40.72 accelerator-seconds where the check allows 40.71.

**The early time limit is only partly traced.** Job 5062 had a limit of 8 s on two servers, of which one lost power before its rank began. The other rank saved and exited on the job's warning, 5.3 s after it was placed.
Its shim ended the job only after the limit, and gave that as the reason. So no process was ended early, but the reason may be wrong. The check was not changed.

**Nothing started for over 20 s, by the product's fault.** Best-fit stands in while a thread compiles the planner. For its first borrower it called a compiled loop that nobody had warmed, and so waited for that thread's lock
until it was killed as hung. It now lends once before the thread begins. Seed 810202 had the same hang, within its allowances.

**The broken latest start was the product's,** in code that this work had not changed. Each pool's planner keeps the other pools' calendar entries, with no servers, and took their starts for times at which servers close.
So a reservation elsewhere put a promise off by 36 s, and later jobs passed. Only a run with almost no faults showed it, since faults waive the promise. Such a run is also the only one that judged an owner's wait.

**The slow first start** took 4.9 s, in the site's first seconds and at a load of about 100. It was not explained further.

**`parts` was a gap in the manual.** The site's command gets a part's status without the other parts, and history.md now says so. The check leaves that field out there, and while other parts go on.

**The rest were errors of the new load and checks.** A borrower's grace was the one that another user sends to make a key conflict. A third user's jobs showed among an array's rows.
The aimed job was placed on a live server that lost power 1.2 s later. `afterok` on a set waits for all its parts, as the manual says. **These changes, and that for `parts`, need a second reader.**
Judged again, 810303 shows only the 21 s, 810505 nothing, and 810606 only the latest start. 810404 keeps 8 reports of three parts, which were read before the log had heard their sets' last ends.

## What reading found

Each of the first four has a test that failed before its mend.

| where | what went wrong |
| --- | --- |
| Hangs, and relays that keep their agents | An agent behind a cut-off relay still counted as connected, so it blamed its task for the stall. A gang across that cut would be ended as hung once it healed. |
| A second outage | A relay remembered whom it had vouched for in the last. It brought such a server to its new home up to 6 s after its death, and that undid the mark of silence. |
| Flows | Those of an agent that came during an outage were dropped, and not sent again for ten minutes. |
| Forgotten jobs and the calendar | Such a job lost its reservation though the backup had it. So it was in that entry's way, and after a release ran outside it. |
| Revocations | A revoked relay that only said it had no home kept its agents for an unbounded time. Its author bounded that at 90 s, where 0.4 promised 30. |
| Links | Checks that were made while a relay had no home were lost. They are now kept. |
| Sets | `cancel 12+0` ended every part, against the manual. It now ends one. |

These held: a forgotten job's revoked user, updates, range, dependency, namesake, array limit and set. And in 400 random histories with restores, an array that stays ranges was shown exactly as one whose elements all get records.

## A second reading of changed tests

This covers every test and checker that changed from edabc1e3 to 8b5f9215. Those up to 0ac599e6 were only skimmed, and are in the last two rows.

| change | verdict |
| --- | --- |
| P12, P2 and `apart`, 817d5a96 | Stricter. The first two only add a condition to an excuse. A release whose outcome is unknown still counts, as it must. |
| Forgotten jobs, 20bde5e8 and 6404fdb2 | Stricter. The checker of stops is again exactly that of 9ebc2594's parent. The stream's operator takes the product's word that a key has made another job, where that job used to be excused. |
| Excuses for sets, in the fault run and the stream | None can apply to a job that is no part, and each needs a cause in another part. |
| Relays, bulk reports and telemetry | As strict. A cut-off relay now needs a scout to let its agents go, as designed. The deleted test of mixed collectors has a wider one in `test_collectors.py`. |
| An array's room, and the imports of a command | Each deleted test has a successor. The rule for room changed by design. |
| `squeue`'s joined elements | That test now asks for all states, and so no longer meets the rows of the index. `test_login_node.py` and the outside check do. |
| The outside check's 7 s after a power cut | Kept. No scheduler can know sooner, and the new checks bound every placement on a dead server. |
| The sets' checkers go by each part's own attempts; the stream's cuts of relays last longer | No looseness was seen, and the checkers gained bad histories. |
| `unready-part` | **Looser.** One part in a later attempt now shows that the set was withdrawn, where all had to be. P20 still judges the start. |

## Not judged

Hangs, stragglers and samples under real faults of relays; a dark hall, which needs 32 servers in a row; limits on borrowing; sets across a restore; `hetjob` and `--no-kill`; and an upgrade from 0.4.
