# A job's gates took each other's holds for the cost of running free

**How it showed.** An independent test of timing made every fifth burst longer, with the scheduler away. The job lost 15% of its time.

**The cause.** Gates go free a few loops apart. One that is free waits in its burst for one that holds, learns that running free is slow, and then follows the plan at any cost.

**The fix.** Until a gate that went free by its own count has seen 48 free loops, they excuse about the period and no more, so skipped turns overdraw its budget. And a free spell no longer ends at a round date, on which servers may disagree.

The loss beyond ten loops, for 8 gates over 400 loops on simulated clocks, at the worst of 8 seeds:

| | uneven bursts | 15% of jitter | half of the clocks 20.1 s off | why not |
| --- | --- | --- | --- | --- |
| before | 13.0% | 16.0% | 31.5% | |
| that cap for good | 1.8% | 2.1% | 5.2% | A chain of three sound jobs lost 12%, where under 6% is required. |
| the cap for 48 loops | 2.0% | 3.6% | 5.7% | Up to 7.0% over 150 loops. |
| **and no round date** | 1.2% | 4.9% | 5.0% | |
| and a new mean after those 48 | 1.2% | 6.5% | 5.0% | No better. |

So jitter is near the bound, and servers whose clocks disagree can still pass it for a while, since each gate spends an overdraft of its own. Spans in which every gate runs free were weighed only on paper: they would untime sound jobs too.

**The test.** `tests/gate/test_budget.py`, `test_no_host_takes_another_s_holds_for_the_cost_of_running_free`.
