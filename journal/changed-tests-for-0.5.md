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

| test | change |
| --- | --- |
| `test_hang_ups.py` | It always crashes the leader once. One seed no longer reached an election, which the test demands. |
| `test_maintenance.py` | Two tests expected a restore to hold or forget jobs that had run. They now demand each job's true end, and that none runs again. No end-to-end test is left for `release --accelerators`, or for a release that a second restore forgets. |
| `test_accounts.py` | The runtime folder has one more file, and every one is still refused. |
| `test_same_lines.py` | Each comparison names its failed job anew, since one site now meets two Slurms. |

## The fault run's usage, read again

The reader of `checkers/usage.py` compared it with 0.4's and then changed it. Each has a case in `test_sharing_checkers.py`.

| what was looser than the promise needs | now |
| --- | --- |
| After an old disk a lost task could cost nothing | It may lack only the 50 s before its last faults, since [an older reading is no record](the-last-wrong-answers.md#an-old-disks-charge). |
| So it could after a full, read-only or hung disk | It counts at least until that fault began. |
| A task with no record counted only until the first fault of its life, however long ago that had healed | Only faults count that lead up to its death with under 60 s between them. |
| Nothing compared an estimate with its booked part | It may not be less. |

Two other tests changed with their rules. The stream's calendar referee no longer excuses a wait for a clock that has left the others. `test_calendar_clocks.py` demanded that such a clock keep a job waiting, and now demands that it does not, and that two which jump start none early.

## A third reading

This reader had written none of the above. It read the last two tables' changes, and every change to an existing check of the fault run, the simulation, the generator and the upgrade from 512f0ab1 to 793bf79d.

### Looser than it had to be

Each mend needs a reader in its turn.

| check | what was looser | now |
| --- | --- | --- |
| The stream's charges, since 56cdd4fd | One guessed attempt took both bounds from an adopted job's later attempts. | The lower bound holds. The upper adds only the most that the guess can have been. |
| The same, at `Restored` | It is right to judge no adoption there, but nothing took its place. | That command may book nothing. |
| The tap's trial | A tap that costs over 1% [could pass in three ways](a-tap-in-nccl.md). | Gloo's step is 0.15 s again, the mean is judged, and a disturbed plain run is repeated. |
| The outside check's rebooted server | It also excused an attempt that had begun there, and crashed by itself. | Only one with no process there. The run that needed the excuse still passes, and all 207 plants are caught. |
| P14 beside borrowers | It was hardly judged: once in 40 seeds of loans and restores. A planted promise that was a grace too late passed four seeds. | `test_hostile_borrowers.py` judges it, and catches a wrong allowance either way. The rig's borrowers now have only their grace to save, as real ones do. |

A doubled late booking at an adoption was planted, and caught by the third seed of restores, stops and kept servers. With restores alone, 12 seeds missed one that was half too high.
The charges as they now are had no violation in 136 new seeds with restores.

### Read, and left

| change | verdict |
| --- | --- |
| `latest_starts.py`: a borrower's grace on top of the maximum delay | Needed. The reader first took the larger of the two, as the planner does. But a start in the same round counts a whole grace for a borrower that is already leaving, until the promise is brought forward. The referee's grace is the longest ever seen, which is at most 4 s. |
| `latest_starts.py`: kept servers of a job with no limit | P14 has said so since 0.4. |
| `world.py` waits up to ten times before it compares replicas | As strict: a replica still has no longer than before after the last entry. |
| `Site.restore` keeps the count of servers | True to the product, where no end is judged until most replicas have told their marks. |
| `recordings.py` | It allows for four words of one message. |
| `checkers/usage.py` | Stricter than before. Three real runs of the shared site, with 91 faults, had no violation. They had 2,564 acknowledged jobs, and power cuts and old, empty and full disks, on a machine at two to three times its cores. |
| `charges.py`: a fenced server's late record | It only adds a check. |
| Loans in the checkers of attempts, quotas and reservations, and in the stream's referees | Every new excuse is for a borrower, and P19 or its manual gives it. Borrowers have a limit of their own, which is checked. `cpu_jobs.py` knows a start from a claim by the words of its reason, which is brittle. |
| `checks.py`: a failure after a stop is judged by the attempt that failed | The same unless one command also adopts a later attempt, which then needs a reason of its own to fail. |
| `test_waits_beside_room.py`: two kept rooms at an election | Stricter. The old scene is one of four. |
| The calendar's referee, and `test_calendar_clocks.py` | Stricter. |
| `test_worlds.py`, `test_launchers.py` | **Looser,** as ordered: a guess ends no job. Each scene now demands its warning, and the changelog has the step. |
| `test_peers.py`, with a stop that holds the job first | The old case is still there, and the trap must still run for 5.5 s. |
| `test_whole_traps.py` | Only its sign that the ending has begun is new. |
| `test_loading.py`, `test_rendezvous.py`, `test_in_lab.py` | The first is stricter. The others follow changed arguments, and the second has a new known issue. |
| `test_hang_ups.py`, `test_accounts.py` | One more fault and one more file, with the same assertions. |
| `test_maintenance.py` | Stricter. `test_after_a_restore.py` now has the two scenes that it lost. |
| `test_same_lines.py` | As strict against 22.05. A line may differ from the newest Slurm only if the manual says so. |
| The outside check's lists and usage | As the promises now say. Its sums went from 1 s to 0.01 s, and it has an upper bound. |

### The promises

None is weaker than in 0.4 without a step in the changelog. Two exceptions were missing from their page: a borrower's grace beyond the maximum delay, and the end of a released run whose job a later backup has as finished.

At 28d126e4 the outside check ran for 2.5 minutes of faults on the new seed 771201, with two restores, on a machine at twice its cores. It had no violation in 2,485 acknowledged jobs and 29,257 calls.
Five of its checks had nothing to judge in so short a run.

## A fourth reading

This reader had written none of these changes. Each looseness was first shown by a history that passed and should not. [Another reader](checking-relays-and-readers.md#a-second-reading-of-changed-tests) found the three mends stricter.

| change | verdict | now |
| --- | --- | --- |
| P12 and restores, db0914b5 | **Looser.** Any later epoch above 10⁹ counted as the restored log's. After a first restore all epochs are that high, so during a second an ordinary election excused a replan. | The epoch must be one that the clock could have given at that restore. |
| P2 and a second release, 6f991cb0 | **Looser.** Any release that was sent after the earlier run began would do, even one that was answered while that still ran. A borrower that then ran again unasked passed. Taking `began_s` from each attempt is right, and for a first release it is as it was. | A release that was done must have been answered after the earlier run's last sign of life. |
| `apart` for CPU jobs and priorities, e93023aa | **Looser.** It is true that no priority stops a CPU job. But their queue goes by priority, and the pair then counted mere neighbours. | The entry is gone. A CPU job's attempt meets priorities if it passed an earlier one of a lower priority. Three seeds have 84 such, against 20 neighbours. |
| P13 and forgotten jobs, 9ebc2594, and the stream's two like excuses | **Looser,** with the promise. | The product is [mended](adopting-forgotten-jobs.md#running-a-forgotten-job-again), and the checker is again that of 9ebc2594's parent. The stream's excuses are gone too. |

Three tests changed with that mend. `test_it_never_runs_again_by_itself`, and that of a removed server in `test_overruled_ends.py`, demand a hold that can be released, where they demanded a failure. The stream's operator also cancels a forgotten job whose key has made another.

## A fifth reading: sets, relays and telemetry

This reader had written none of the changes since edabc1e3. It found no bug in the product. **Its mends need a reader in their turn.**

### Looser than it had to be

Each but the last row has a history or a planted bug that the old check missed, and the new one catches.

| check | what was looser | now |
| --- | --- | --- |
| P20, once it matched attempts by time | A withdrawn attempt could stand in for a part. b768c87a looked for an order to stop, but in real records a withdrawn launch is just left out. | An attempt that its server had dropped before the set was placed belongs to no start. |
| P20 | Any later fault, however late, excused a part that never heard of its start. A part that succeeded in the end could still run while the others began again. | The fault must come before that attempt is over, and such a part must be gone. |
| P2 for sets, since the same change | A part that never left standby ran again for free, though another part had begun. A fault from before the other part was placed excused a restart. | No part may have begun meanwhile, and the fault must meet that attempt. |
| The stream's idle room | No set was judged, and each hid every job of its pool and priority. | A set in one queue counts as one job. One that spans queues is still not judged, and still hides those jobs. |
| The stream's P14 | A set with unlike parts waived every job's latest start while it waited. | It waives only its own. |
| The stream's sets | Parts that were all evicted for each other excused each other. | A part that only follows is no cause. |
| Telemetry's harness | It worked out each server's share itself, so a wrong bound on slots passed `test_uses.py`. | It uses the product's launches and shares. |
| `assert_knows` | It skipped all but the sets whenever one had moved to another queue: 15% of 5,998 comparisons. The schedule `unready-part` accepted one withdrawn part. | The new planner is brought to that queue. It skips 2%, while a set holds places. The schedule again demands all parts. |

The records of the two failed fault runs were judged again. One was the product's bug, mended in 5249bec2, and is still caught. The other was a matter of numbering, and passes.
The stream had no violation in 81 new seeds with sets after the mends of its referees, 21 of them with the stricter `assert_knows`.

### Read, and left

| change | verdict |
| --- | --- |
| P1 and `loans` for sets | As strict. Neither excuse can apply to a plain job, and the part that is blamed is judged by itself. |
| The relays' schedules, the load's new reader and three planted bugs of the fault run | The old schedules are unchanged. The plants follow renamed code, and were read but not run. |
| `waits`, `sure_room`, loans and the calendar in the stream | They apply each old check to every part. The API widens a dependency to a whole set, so the stream never sees one. |
| The CPU referee, and charges from reports in bulk | Stricter. |
| The stream draws only sets that are admitted | Right, since any refusal fails a run. They have at most three parts of two servers, and no exclusions or memory. |
| The stream's relays | They add checks and no excuse. Idle room leaves out a roll call, for 2 s at most, as the manual says. |
| A sick server that never began its rank, 0cf7d818 | It is the documented fault of the hardware, and frees only a job that may outlive one. |
| `test_links.py` | As strict. The extra sweep takes no time and brings no further check. Ignoring other traffic fails eight cases, and not waiting for it fails one. |
| `test_trends.py`, `test_slowest.py`, `test_follower.py` | The same assertions, through moved code. |
| A replica that comes back, in `test_uses.py` | **Looser,** by design: it has ten beats to learn, where it was told at once. |
| `test_relaying.py`, `test_relayed_use.py` | A cut-off or revoked relay now needs a scout, by design. Merged loops are compared with fixed figures, and a wrong rank or a stranger's report fails that. |
| The deleted tests of the backlog, the expiry wheel and a direct agent's merge | Their code is gone. `test_collectors.py` has expiry and mixed collectors, but no test merges a relay's agent with a proxy's over the real transport. |
| `test_loading.py`, and `afterok:1+5` in `test_arrays.py` | The first is stricter. The second is now a part's name, and two wrong forms took its place. |
| The outside check's corrections for `parts`, the aimed job, the load and dependencies on sets | Each is as narrow as the manual allows. Its excuses for sets are **looser:** parts that all blame each other pass. |

The stream seldom judges whether a latest start is met, since that needs 30 s of calm: 4 times in 111 seeds with sets. Whether one is put off is judged under faults too.

### The promises

The HTTP API has every route, field and word of 0.4, with the same types and defaults. These are weaker than in 0.4, and each now has a line in the changelog:

- An environment reaches agents' disks, sealed. The manual still said that it never does.
- A revoked relay can hide its servers for 90 s, and not 30.
- The loads on links may be a minute old, `use` in lists may be off by a tenth, and samples are lost with both collectors.
- An array is sure of room for only 100 elements at once.
- With `--no-kill` a script can succeed without a server.

The page of promises lacked three exceptions: a part that ends with another, the latest start of a set that spans queues, and a forgotten job whose first eight servers are lost.

## After a failed run of CI at 1e13022d

| test | what was wrong | change |
| --- | --- | --- |
| The stream's kept servers, seed 3011 | Both links of one of the job's racks were down, so the planner rightly placed it elsewhere. | A job may leave servers of which two racks have no spine in common that is up. The seed is unchanged. |
| `test_a_job_s_steps_get_each_signal_once` | The job never ended, once. The test signalled the shim's child with the lowest id, and ids wrap around. That cause is a guess: six more runs passed. | It signals the oldest child. |
| Two of `test_outages.py` | Their stand-ins lacked a job's label. | They have one. |
