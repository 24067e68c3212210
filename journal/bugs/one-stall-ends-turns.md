# One stall ended a job's turns for 512 loops

**How it showed.** In CI, `test_a_job_that_arrives_takes_turns_with_one_that_runs` waited two minutes in vain.

**A wrong guess.** A busy machine's jitter is learned, and gives plans that gates decline. That happens, but in some 50 runs, half of them
with ranks paused for up to 0.6 s, turns always came within 25 s.

**The cause.** One stall of 2.5 s in a burst is more than the four loops of loss after which the planner lets a job run free. Forced, it
gave the same failure.

**What was done.** The test's loops are ten times as long, so that takes a stall of 16 s. Later the rule was mended:
one report counts for three loops at most. So a plan that does harm is ended one report later.

**The test.** `tests/planner/test_payoff.py`.
