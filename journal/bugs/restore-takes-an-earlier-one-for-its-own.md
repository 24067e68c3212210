# A restore took an interrupted one for its own, and waited for an order that had been dropped

**How it showed.** A restore of the wrong file was interrupted, and the right one ordered at once. The command said that the store came back from other
data, though its own order was then carried out. With the same file it said "restored" too soon, and what was written next was lost. And after [a dropped
order](failed-restore-happens-later.md) it waited 120 s, and said "not done yet". An independent tester of the restores found the first and the last.

**The cause.** The command took for its own any restore whose seed was stamped since the second of its order. And no replica told it of its order.

**The fix.** It waits for a generation that is at least the time of its order, as only its own or a later order's is. A supervisor reports when its member
runs and it holds no order (`SupervisorReport.is_settled`, which is new). If the store then answers from before the order, the command fails at once.

**What it cost.** Nothing. While no store answers, the command still waits for 120 s, and then says what the replica waits for. If an earlier restore was made with clocks that
were ahead, generations are ahead too, and only the stamp tells.

**The tests.** `test_a_restore_does_not_take_an_interrupted_one_for_its_own` and `test_a_restore_whose_order_was_dropped_says_so` in `tests/store/test_restoring.py`.
