# A second reading of the tests that changed for 0.5

The reader had written none of the code or the changes. The question for each: is it as strict as in 0.4, or as strict as a changed promise allows?

## Made strict again

| test | what was looser | now |
| --- | --- | --- |
| No job is stranded | It cancelled queued jobs, on the ground that some no longer fit. None was of that kind: the agents went on reporting at random. | Sound agents and the real planner must run every queued job. All 16 seeds do. |
| Fault run: the most that a job is charged | No bound for any lost task beside a step of the clock. The dates matter only across a restart of replicas. | The bound holds unless a replica may also have restarted. |
| The views agree | An hourly reading was compared with itself. | It is computed from the tasks' records as they were before its entry. |
| The recount of 0.3's cancelled elements | Both tests were deleted with 0.3's rules, though the code remains. | Both are back, with the same assertions, and pass. |

## Read, and left

| change | verdict |
| --- | --- |
| Usage may fall, but not what is booked | As the promise now says. The books have no tolerance, and CPU jobs have both bounds. |
| The least charge of a task whose record is lost | **Looser than 0.4,** and more than the promise needs: after an old disk a job of hours may cost nothing. The time of its server's silence is no safe floor, since two outages in a row can put that far after a true reading. A mend needs the log to say when the server was last heard. It is a known issue. |
| A late launch needs a fault | As strict. It reads the time that the planner is given, as before. The old test passed a launch however late, unless its agent had reconnected. |
| P14 for 2 s after a higher priority starts | Within the documented exception. Jobs with a promise already had that excuse, so it adds only those that are promised in the same round. Without it 150 seeds of the stream had no violation of P14, so it is seldom used. |
| P13: a time limit, a drain's move, a CPU job's cores, a forgotten order | Each is documented, and no older world had them beside stops. |
| P13: a job that came back from a ticket may fail in a stop | Missing from the table of changes. It cannot run again, and 0.4 forgot it wholly. |
| Failed jobs keep their servers | The four seeds still run with every check, and the added ones only reach a rare scene. That is rarer than it was: 10 rooms outlasted a leader in 16 seeds, against 21. The cause was not sought. |
| The planted bugs of the simulation | Each still breaks the same rule, and all 23 tests of planted bugs pass. |
| The planted double charge | Read, and not run. It doubles the time after an end, which the upper bound must catch. |
| `upgrade_site` tries again after exit 75 | Stricter. That is a true answer as the store returns, and each keyed job must now have run just once. |
| `upgrade_site` first ends the jobs of 0.2 | **Looser,** since 0.4 kept them running. The changelog lists that break. |
| Trainings and `--after-save` | Publishing is judged as before, and "kept saves" is new. Every stoppable training now names its trainer or parks, so the fault run no longer has one that is found unaided. |
| `restore-twice` | Stricter: the jobs must have their ends back. |
| `test_witnesses.py` in place of the tests of silence | Stricter. Each old scene has a row or a test, here or in `test_own_cuts.py`, and the outcome must not depend on what was heard. The test that drove the shims' own exchange has no successor there. |

Not read: the generator's makers and specs, the stream's features other than the calendar, the tests of traps and ranks that went with their designs, the deleted tests of
forgotten jobs and of old formats, and whatever changed after 8e45821e.

## The stream failed on 5 of its first 150 seeds

Both causes were in its referees, which are new in this release. These two changes need a second reader in their turn.

- Four times a job waited beside room. One replica's clock was days ahead, and a reservation's jobs start only when every clock allows it. The referee now knows that rule.
  The product's answer named a period that had already begun, and now names the clock. One wrong clock of three can thus waste a reservation, which it could not in 0.4.
- Once an adopted job was charged 8 accelerator-seconds too much. Two logs had each guessed at a task with no record, and the ticket brought back the higher guess.
  The referee already gave no bound for such a task if it was adopted, and now gives none if the restored log booked it first.

After those, 100 new seeds from 7000 had no violation.

## Changed after that reading

Nobody else has read these yet.

| test | change |
| --- | --- |
| `test_hang_ups.py` | It always crashes the leader once. One seed no longer reached an election, which the test demands. |
| `test_maintenance.py` | Two tests expected a restore to hold or forget jobs that had run. They now demand each job's true end, and that none runs again. No end-to-end test is left for `release --accelerators`, or for a release that a second restore forgets. |
| `test_accounts.py` | The runtime folder has one more file, and every one is still refused. |
| `test_same_lines.py` | Each comparison names its failed job anew, since one site now meets two Slurms. |

## The fault run's usage, read again

The reader of `checkers/usage.py` compared it with 0.4's and then changed it, so these need a reader too. Each has a case in `test_sharing_checkers.py`.

| what was looser than the promise needs | now |
| --- | --- |
| After an old disk a lost task could cost nothing | It may lack only the 50 s before its last faults, since [an older reading is no record](the-last-wrong-answers.md#an-old-disks-charge). |
| So it could after a full, read-only or hung disk | It counts at least until that fault began. |
| A task with no record counted only until the first fault of its life, however long ago that had healed | Only faults count that lead up to its death with under 60 s between them. |
| Nothing compared an estimate with its booked part | It may not be less. |

Two other tests changed with their rules. The stream's calendar referee no longer excuses a wait for a clock that has left the others. `test_calendar_clocks.py` demanded that such a clock keep a job waiting, and now demands that it does not, and that two which jump start none early.
