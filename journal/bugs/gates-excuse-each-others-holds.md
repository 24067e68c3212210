# A job's gates took each other's holds for the cost of running free

**How it showed.** An independent test of timing made every fifth burst longer, with the scheduler away. The job lost 15% of its time.

**The cause.** Gates go free a few loops apart. One that is free waits in its burst for one that holds, learns that running free is slow, and then follows the plan at any cost.

**The fix.** Free loops in which another gate may have been holding now excuse no more than the period, so skipped turns always overdraw the budget. And a free spell no longer ends at a round date, on which servers may disagree.

The loss beyond ten loops, for 8 gates over 400 loops on simulated clocks, at the worst of 8 seeds:

| | before | the cap alone | both |
| --- | --- | --- | --- |
| uneven bursts | 13.0% | 1.8% | 0.9% |
| 15% of jitter | 16.0% | 2.1% | 2.5% |
| half of the clocks 20.1 s off | 31.5% | 5.2% | 5.0% |
| the same, over 150 loops | 23.9% | 7.0% | 5.1% |
| efficiency on `narrow`, the median of 16 seeds | 96.8% | 96.9% | 96.7% |

So with such clocks it is at the bound, with no slack. Spans in which every gate runs free were weighed only on paper: they would untime sound jobs too.

**The test.** `tests/gate/test_budget.py`, `test_no_host_takes_another_s_holds_for_the_cost_of_running_free`.
