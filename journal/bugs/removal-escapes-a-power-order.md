# A server that was removed and added again escaped its power order

**How it showed.** The order stayed with the old number, so the machine could take a job that a late power command would kill.
An independent tester of the operator's tools suspected it.

**The cause.** Orders are kept by number, and the power command goes by name.

**The fix.** A removal is refused while an order is open (`minds_power_orders` in `RemoveServer`, which is new). It costs that wait,
or a `hocket server reclaim`.

**The test.** `test_a_server_cannot_escape_an_order_by_being_removed_and_added_again` in `tests/scheduler/core/test_power_orders.py`.
