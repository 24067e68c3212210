# A restarted agent gave its job and that job's neighbour a run of new plans

An independent test of turns found it, in real bytes. One period was a fifth longer.

**The cause.** The new agent told a rate over its first second or two. That holds a whole number of bursts, so it was far off, and it replaced a settled one. Unequal rates look like an overloaded link.

**The fix.** For a task that outlived the last agent, flows are told only from a window of 32 loops, which is within about 3%. That is five minutes at most, and one if no loop is known.
Keeping the last report on disk would not have been enough, since the first short window would still replace it.

**What it cost.** If the replicas restart too, they lack the job's flows for that long, and [the planner waits](a-new-planner-frees-timed-jobs.md).
The planner ignores changes of under 10%. A job whose loads were already nearly that far off can still be replanned once.

**The test.** `test_a_restarted_agent_tells_no_rate_that_is_much_worse_than_the_lost_one`, in `tests/agent/network/test_meter.py`.
