# The recorded step outlasted the save limit

**Found by** an independent test of stops. The checkpoint was whole in time, but the callback took one more step of 8 s, and the job failed.

**Cause.** The callback parked only after that step, whatever time was left.

**Fix.** It parks at once if, on any rank, the last step took over a third of the time that is left.

**Cost.** Such a resume has no replay. Its weights and rows are still compared. A step that is suddenly much slower than the last can still be too late.

**Tests.** `test_no_step_follows_a_stop_s_save_unless_it_is_sure_to_fit`.
