# A nearly full disk failed the gangs that were placed on it

**How it showed.** A server with 8 KiB free stayed up. A job of two servers failed there, though none of its processes had begun.
An independent check of the promises found it.

**The cause.** The test of the disk wrote four bytes, and a start needs more. And a start that was given up counted as a failure
once any server had its shim, though that only waits.

**The fix.** The test writes 256 KiB, so a server with less is unready. A start that is given up is withdrawn, and fails only if
an exit shows that a process began (`AbortGang.awaits_exits`, which is new).

**The test.** `test_a_gang_that_one_server_cannot_start_fails_only_if_a_process_began` in `tests/scheduler/core/test_standby.py`.
And `test_a_server_with_too_little_room_for_a_launch_is_unready` in `tests/agent/executor/test_launching.py`.
