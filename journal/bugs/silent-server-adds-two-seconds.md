# Beside a silent server, a gang outlives its limit and grace by 2 s

**How it shows.** A job has a limit of 8 s and a grace of 20 s, ignores its warning, and its other server is off. An independent check saw it gone after 31.1 s, on a
busy machine. Run again, it was warned after 9.1 s, and gone after 30.2 s. That is what is left of [two](gang-outlives-its-limit.md) earlier [bugs](farewell-outlasts-the-grace.md).

**The cause.** A shim cannot tell a server that is off from one that is a moment late, and so waits twice. The job is paused during the first wait, and dead during the second.

| the wait | what was weighed | why not |
| --- | --- | --- |
| 1 s before the warning | Warn at once. | A late server's script would take its trainer's exit for the end of training, and [publish half a model](cancellation-publishes-half-a-model.md). |
| | Take it out of the grace, or of the limit. | The job is then killed early. The first [was a bug](silent-shim-costs-the-warning.md). |
| 1 s after the kill | Leave without telling the others. | [A closed port proves nothing](closed-port-publishes-half-a-model.md), so a live server would wait for this one, and might kill its trainers unwarned. |

Each would trade 1 s of slots for a wrong answer or lost work, so none was built. The wait is longer if the silent shim had not vouched, as
[the page on stops](../../docs/stops.md#when-a-stop-is-declined) says.

**The test** is `test_a_task_is_gone_after_its_limit_and_grace_though_a_server_is_silent` in `tests/agent/shim/test_farewell.py`. It is expected to fail, and its task was 2.3 s late.

**Closed later** by [one procedure for every end](../one-procedure-for-every-end.md). The test is `test_a_silent_server_takes_nothing_but_a_part_of_the_grace_at_a_time_limit`.
