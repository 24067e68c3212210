# A cancellation got a drained server switched off

**How it showed.** An independent test of the operator's tools drained a server, stopped its agent, and cancelled a gang there.

**The cause.** The fix for dead racks whose job had crashed made any job that has ended elsewhere a ground, also for a drained server.

**The fix.** That is no ground for a drained server, as in 0.3. A dead one is still fenced if it shows as off, or its jobs stall.

**The test.** `test_a_cancellation_is_no_ground_to_switch_a_drained_server_off` in `tests/scheduler/core/test_power_orders.py`.
