# An independent reading of the changed tests

A reader who wrote none of the changes read every line that was changed or removed in an existing test,
checker or benchmark, and in the promises, from 123313d3 to ffaff7ca. No fault test's limits, timing,
workload or seed changed. Two changes were looser without reason.

| What changed | Verdict | Why |
| --- | --- | --- |
| The test of a zero's sign replaced both tests of interning | **Looser without reason** | Nothing else checks that interned jobs and requests stay equal and share their values. |
| The upgrade tests run for formats 1 and 5, not for every earlier format | **Looser without reason** | Those two lose nothing, but format 6 escapes. Its own test replays old entries and compares old fields. It does not check that replicas agree, that today's rules take over, or that ending attempts end as told. The reader tried the second, and it held. |
| A late health check is tried on a crash, not a success | Looser with good reason | A success is now noted before the check ends. A new test shows that it keeps its slots meanwhile. |
| An agent tells of a finished task only if the log lists it (four tests) | Looser with good reason | It now remembers every job's success, and tells only what a restore lacks. A new test checks both sides. |
| A rolling restart's comparison leaves out sampled use | Looser with good reason | That changes every few seconds with no restart. All other fields are compared. |
| Hung tasks report that they were told to end (two tests) | Looser with good reason | One that finished by itself now succeeds, which has its own test. |
| A scratch file declines a stop, and the tests of the failure force the stop | Looser with good reason | Declining loses less. The failure by name is still checked at a forced stop. |
| Weights from 0.2's checkpoints may differ by 1e-6 | Looser with good reason | The stored results come from another processor. The rest of each result is still exact. |
| A deleted socket's test sets the deadline to zero | Looser with good reason | It was expected to fail. It now shows that the wait ends, though the real one takes 300 s, not 2. |
| Expected failures count only at their stated assertion | Stricter | A broken scene now fails. The bare shutdown still overlooks other violations beside the known one. |
| Eight expected failures must now pass | Stricter | Their bugs are mended. One is also told that the shim took the new limit, as a real agent is. |
| A cut or a paused shim excuses less in the checkers | Stricter | Each has a new bad history. |
| CI fails on an unlisted skip, and a campaign fences without feeds | Stricter | The earlier campaigns keep their feeds and seeds. |
| Submitit's exit counts as a save only with a requeue | Stricter | A case that must fail was added. |
| The announcer must fail all five bad records, not three | Stricter | It also checks how many wait. |
| Recipes also stop at an epoch's end, and must skip no validation | Stricter | The random moments stay. |
| A latest start moves only if the operator's change alone makes it late | Stricter promise | The exception is narrower. |
| What a save or a trap needs is kept until that is done | As strict a promise | The warning is promised as before. |
| The fault records mark where each line begins | As strict | Only a write that a kill cut short is dropped. |
| Only gangs' ports are compared by value | As strict | More ports are now denied, and those are counted. |
| The simulation looks for an eviction, not a requeue | As strict | The cause has a name of its own. A plain requeue is no longer excused there. |
| A forgotten task carries its exit, any report of a loop is counted, and a metric's label is `job_id` | As strict | Each is still an exact comparison. The label is a change that users see. |
| The fake shim greets, a declined step is counted, test agents join bulky specs, the log tests have two servers, and calls follow new signatures | As strict | They follow the real programs. No assertion changed. |

Both were then mended. The tests of interning are back. Format 6 is now in the tests that replicas agree, that today's rules take over, and that ending
attempts end as told. None of its stored states has a finished command beside live steps, so that one test still has only formats 1 and 5.

Another reader, who also wrote none of them, read the lines of tests and benchmarks that changed from ffaff7ca to e83db4ee. No fault test changed.

| What changed | Verdict | Why |
| --- | --- | --- |
| A trap that waits for its trainer now begins with `trap '' TERM` (two tests) | Looser with good reason | Without that, a cancelled job submitted its successor. A cancellation now ends such a trap, so its copy after the `wait` is not made either. The manual says so, and new tests show that end, and that a stop is declined. |
| Lost state after an advised save must fail the job, and not only warn | Stricter | The warning is now checked where another program has changed a file. |
| The tests that replicas agree and that ending attempts end as told take every earlier format | Stricter | Formats 1 and 5 keep their epoch and their snapshot. |
| The test of a zero's sign left the tests of interning | As strict | It is unchanged in `test_minus_zero.py`. |
| The benchmark of the checks follows a new signature, and imports changed | As strict | No assertion changed. |

A third reader read, but did not run, what changed in tests, benchmarks and the promises from 473e51c3 to 6d62f591.

| What changed | Verdict | Why |
| --- | --- | --- |
| Memory: a training that names no memory, beside a CPU job without restarts | **Looser without good reason** | The old test demanded that the training live at 480 of its 512 MiB. That scene is gone, and a new test demands that it be killed. 0.3 promised that no training is killed because of a CPU job. An expected failure and a known issue now record it, but the training still dies. |
| Fault test `live-fence` first hands over if the leader has all agents | As strict | It only sets a scene that used to be missed. Limits, timing, seeds and checks are the same. |
| The simulation's checker: only a CPU job with restarts may borrow | Stricter | A training that ends a job with only a checkpoint now fails it, as the manual says. |
| The invariant on fair share leaves out cores that a CPU job has freed | As strict | Still an exact equality. It trusts the state's own count, but the test of views derives that from the live servers. |
| The replay of old logs compares the new out-of-memory mark only for placed and failed jobs | As strict | Every field that was compared before still is. |
| The order of exits ignores the new date of a stop, for a job that succeeded | As strict | Its twin, the uptime, was already ignored there. |
| Generated commands have outages, forgotten jobs, sick servers and revocations that bite | Stricter | The seeds are the same, though their streams differ. The old revocation named nobody. |
| The views' test asks the real API, splits periods, and checks that jobs are asked to leave | Stricter | The old checks remain. |
| The table of endings has three more kinds and three more causes | Stricter | No old cell changed its meaning. |
| Eight tests beside a silent server give a short save limit | Looser with good reason | The wait there now lasts the save limit, so that a trainer is warned if the server returns. The assertions are the same; the longer wait is a recorded cost. |
| A step's start waits out an outage only while its caller wants | Looser with good reason | The expected failure would have had `hocket exec` wait for ever. A real-process test covers a job's own steps. |
| A rank's exit with 143 may be unknown before Linux 6.15 | Looser with good reason | Such kernels do not keep it. On later ones the test demands 143. |
| The expected failure for `sh` with a new PATH no longer needs the job to succeed | Looser with good reason | The job now fails visibly, which is the fix. |
| Framework scripts no longer pass `trusted` | Looser with good reason | It is gone, and 0.3's changelog said to leave it. But 0.3 still accepted it, so such a script now fails. |
| Two expected failures removed: a crash long after a cut, and a busy trap's successor | As strict | Each had a wrong scene or demand. Tests with a real cut and a real `sbatch` replace them. |
| Two expected failures on a CPU job's port and memory became tests with real processes | Stricter | They compared only lists and sums. For memory, see the first row. |
| Tests of flows under `ssh` and by plain HTTP go through the API's submit | As strict | The fix is there. What it misses has a new expected failure. |
| A job whose recipe failed to save stays for a reservation, and leaves for a maintenance | As strict | The two old tests demanded opposites in one scene. Both now pass, each in its own. |
| Tests of evictions and of giving way have CPU jobs with restarts | As strict | Only those borrow now. A new test covers the others. |
| Slurm's states are tested from fields, not sentences | As strict | The causes are tested where the fields are set. |
| The check of Slurm's manuals moved, and covers more commands, letters and fields | Stricter | It also checks that refusals name the option. |
| The real Slurm gets 120 s to start, not 60 | As strict | It is the reference, and not the system under test. |
| About 70 expected failures now count only at their stated assertion | Stricter | A broken scene now fails the test. |
| Marks of expected failure taken off mended bugs; more cases and assertions in health checks, launchers, clocks, backups, the announcer and forgotten gangs | Stricter | Every old assertion remains. |
| Upkeep: real objects for mocks, a test's own jobs, a site begun under 0.3, a shared reader of recipes, a new benchmark's row | As strict | No assertion changed. |
| Promise P18 goes by most replicas' clocks; a trainer is killed unwarned only after a longer silence | Stricter | Both promise more. |
| The upgrade benchmark retries a refused submission, after it failed in CI under load | Looser with good reason | The brief allows that refusal, and no promise ends an outage within 15 s. Any other error, or a wrong job, still fails it. But it is a limit widened after a failure, and the slow cold start is not mended. |

A fourth reader, who wrote none of them, read the third pass's changes to tests, benchmarks and the promises, from 9d07b6d1 to b5576292. None was looser without reason.

| What changed | Verdict | Why |
| --- | --- | --- |
| In the bare shutdown of handlers, the shims are 10 s late, not 0 s | Stricter | It is a fault test's timing, but made harsher, and in that schedule alone. The expected failure no longer needs luck in a race. Its seed and check are the same, and the bug showed when the reader ran it. |
| The fault run's bounds on usage take in CPU jobs and outages | Stricter | Every process that counted still does. Two campaigns of four episodes, with outages and random faults, raised no false alarm. But the bounds lay below half of each charge and above 2.8 times it, so they would miss a doubled one. |
| The referee counts a keeper only on its own servers | Stricter | Any keeper with no limit used to excuse its whole pool. A planted bug is caught, and 42 further seeds raised no false alarm. |
| Two meters in labs need most of at least three reports to be right | Looser with good reason | A stall spoils one report, and the tolerance is still 15%. They wait for that majority, so a meter that is wrong half the time would pass. The test of an RDMA job still demands an exact first report. |
| The tutorial's line on shared links may come from the `why` that was waited for | Looser with good reason | It is the same command and the same exact sentence. The test no longer shows that the answer lasts until the next `why`. |
| The jobs that take turns, and the dashboard's, have loops of 4 s, not 400 ms | Looser with good reason | After a stall the planner lets a short loop run free, by design. The bounds are scaled exactly. These two no longer show turns with short loops. |
| Hypothesis has fixed examples everywhere | Looser with good reason | A run has as many, but later runs try no new ones unless asked. |
| The history's benchmark waits up to 180 s for the store's first start | Looser with good reason | It measures nothing before that. The slow cold start is still not mended. |
| An independent test's scene of a cut-off script continues only the agent, and not its job too | Looser with good reason | It had never paused the job, and no real agent's return sends SIGCONT. With a notice it fails on the old code and passes on the new. Without one it passes on both, so that half shows no fix. The original still fails either way, so the reader kept its scene as an expected failure, `test_nor_does_one_that_somebody_continues`. |
| Promise P18 gives the leader's agents a vote in a bare majority | Stricter promise | The leader's clock used to count alone. The first seconds after a step have an expected failure. |
| The views' test expects usage for forgotten jobs | As strict | They hold accelerators, and are now charged. The sum and its tolerance are the same. It takes their holdings from the state, as it does other jobs'. |
| Memory: a training beside a CPU job gets 462 ± 8 MiB, not 448 to 480 | Stricter | The scene that was dropped is back, on a machine with room. On a full one the training still dies. |
| The gate's log names datasets that are made anew | As strict | The old scene is kept, and must now resume exactly. |
| A cut-off relay's events come from the real agent, and pings have their clocks' errors | As strict | The fixes read those. Both have a case of the opposite. |
| A script that finds no `srun` has `PATH=/nowhere` | As strict | A job now has one in `/usr/bin`, which a new test shows. |
| Orders are forced for a waiting job, a late step and a long check; two tests have simulated clocks; a status has the usual patience | As strict | Every assertion remains. A cancellation during a try of a start is no longer met there by chance. |
| Tests of ports claim their own, and PyTorch under `srun` has its own network | As strict | No assertion changed. |
| Marks of expected failure taken off mended bugs; more cases of traps, launchers, picks, loops and divergence | Stricter | Four expected failures of traps became rows of tables. `kill -0` keeps its own. |
| Upkeep: holdings have attempts, `why` goes by the last end, readings have new queries, and mocks have new fields | As strict | The comparisons are still exact. Where a test now sends the recount itself, a new one has a real replica do so. |
| A launcher's port in a script, and a trap's `cp && rm` that fails half way, became expected failures | Looser with good reason | Both fixes were new, broke other jobs, and were undone. Both bugs are open again. c10d in a script has no test of its own. |
| A briefing tells of each of two slow links twice, not once | As strict | The second is a change that no planner has answered. The count is still exact, and now by link. |
| The history's tests store records from the state's own head, and confirm the real link | As strict | No assertion changed, and the chain now holds over several calls. |

The fourth pass's changes begin at 03b675b6. Their authors listed them, and independent tests of the fixes read those of the commands, the site, the core and the library. Another reader read four of the last fixes. Two of those only add tests.
"Not checked" means that nobody but the author has judged a change.

| What changed | Verdict | Why |
| --- | --- | --- |
| Fault schedule 16 runs its old storm without the check of its order, and then a second with a third of the servers held back | As strict | The old storm keeps its limit on a failover, and the check moved to the second. It was read, and not run. |
| Schedules 5 and `dependencies-in-outage` hold their jobs until the scene is set, 5 pins its server, and `array-and-restore` uses the new `Scene.release` | As strict | Only `dependencies-in-outage` was run. `Scene.release` accepts a lost or refused answer if the job is then shown with no hold. |
| The fault run judges each job's charge, with exact sums and three small tolerances | Stricter on the whole | The upper bound on CPU jobs' sum is looser by up to 1 s a job, by more where a wait seen in an outage is dropped, and by 1 s an attempt beside a step of the clock. The reader's run of the planted bugs was cut short, and gave no result. |
| Three rows of `test_what_a_training_gives_back` expect a running training's limit not to fall | As strict | The caller enforced that rule before. Three rows were added. |
| Four expected failures of the commands must now pass, and `closed_lists.py` takes a parameter | As strict, or stricter | The launchers have far more cases. But `uv run --extra gpu -n torchrun` is now tested only within a script, and not as the command itself. |
| The expected failure in `test_gaps.py` is renamed | Not checked | It now holds only for sites from 0.3. |
| `sure_room.py` no longer subtracts avoided servers that are unusable anyway | As strict | It had the planner's own mistake. Seed 1 of `OnePool` failed under the old count once the planner was mended. |
| The calendar's referee keeps its own record of jobs that are older than an entry | Follows a new rule | It found a job's entry by name alone. The rule is the next row's. |
| A job stays its reservation's if that is removed and added again within its old period | **Not as strict** | The expected failure demanded the common queue there, and the reader notes that this was promised. The scene was changed to expect the opposite, as in 0.3. It has since been put back as an expected failure. Two new scenes pass: one that has ended, and one added for later. |
| The expected failures of a charge in an outage, and of a requeued script after a restore, must now pass in changed scenes | As strict | The gap is marked as an outage, as a leader does, and the sums are exact. In the second, all servers report. |
| `test_a_regular_site` expects no early stops | Follows a new rule | That is the new default. |
| The expected failure of a tested copy became a test of copies that fail half way | Not checked | Its author says that the strictness differs. The old `cp` had no source at all, and that still casts no doubt on a stop. |
| The reader in the test of a failed script's loop first reads to the end, and loggers were added | The undoing is as strict; the rest is not checked | Its first case passed for a while. The fix was undone, so it is an expected failure again, with the same assertion. |
| The test of a checkpoint with bare pickles is deleted | Loses nothing | The reader confirmed that 0.3 never wrote that format. |
| The expected failures of two `Stops` and of `wave` files each became a test and a narrower expected failure, and four of ranks' state must now be exact | The four are stricter | The others were read, with no verdict: that of two `Stops` now allows a second call before parking. A missed turn, and a script's own writer, are still open. |
| The test of an end's date in an outage now has a new leader | Narrower with good reason | The assertion is the same. Under one leader the jump is a step of the clock, which has its own test. A leader whose machine was suspended would look like that too, and has none. |
