# After a restore, a requeued script of two servers could be shown as succeeded while it ran again

**How it showed.** An independent test of the operator's tools suspected it, and tests of the two state machines showed it.
A requeue is confirmed just as the script ends well, and a backup of that attempt is restored.

**The cause.** An agent dropped a success that an order to stop had overtaken only if the job had one server.

**The fix.** It does so on the server that runs the script, however many others there are. An agent may miss that order, if the exit follows at once. So a
restored job is also held, in place of a success, if some agent is running a later attempt.

**The second fix.** The success was still believed if the later attempt's servers reported last. Now a script that may be requeued, and that had ended when its
server was first heard, is held until every server has reported or been fenced. It then succeeds by itself, with its true date. So a dead machine holds back
those successes until its fence, as it does releases. Telling the agent to drop the success would cost nothing, but fails if it is cut off just then.

If the later attempt is over too, the first one's success stands. The restore has forgotten the requeue, like any other change since the backup.

**The tests.** `test_of_a_requeued_gang_only_the_script_s_own_success_is_dropped` in `tests/agent/core/test_state.py`, and
`test_a_success_is_not_believed_while_a_later_attempt_runs` and the three after it in `tests/scheduler/core/test_forgotten_gangs.py`.
