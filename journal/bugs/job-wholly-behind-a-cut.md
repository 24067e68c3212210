# A job that was wholly cut off was blamed for its crash

**How it showed.** A training of one server lost its storage, and failed for good. An independent test of the running system found
it.

**The cause.** Only a shim's missing peer showed a cut. Silence alone does not, since the agent may merely be down.

**The fix.** An agent that finds no machine answering marks its unheard failures. That counts if all of the job's servers were
silent for over 15 s.

**The test.** `test_a_crash_behind_a_cut_is_free_but_not_one_beside_an_absent_agent` in `tests/scheduler/core/test_dead_time.py`.

**What that broke.** At first any earlier silence counted, so a second test had a job's own crash excused while the scheduler hung.
The silence must now last until about when the crash is heard.
