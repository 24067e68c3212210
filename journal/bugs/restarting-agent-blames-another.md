# A job kept the exit code of the wrong process, if an agent was away

**How it showed.** Rank 1 exited with 5 while its agent was restarting, and rank 0 then with 9. The job ended with 9, named no
rank, and blamed the silence. An independent check of the promises found it.

**The cause.** An exit that was put down to a silent server kept no time, so an earlier one had nothing to be compared with.

**The fix.** It does (`crashed_s` and `first_failed` in `Job`, which are new). The earlier failure counts as the job's own once
every server has been heard.

**The test.** `test_the_first_to_fail_gets_the_blame_though_its_agent_was_away` in `tests/scheduler/core/test_order_of_exits.py`.
