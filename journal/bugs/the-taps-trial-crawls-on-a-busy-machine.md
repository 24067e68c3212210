# The tap's trial crawled on a busy machine

**Found by** `test_a_trial_of_real_pytorch_is_recorded`, which failed now and then: even the plain run passed its 90 s.

**Cause.** The trial's small model used a thread for each core, and those wait for each other at every operator.

**Fix.** It uses one thread. At a load of 45 on 32 cores, a step took 2.6 to 3.7 s before, and 154 ms after. 150 ms of that is its sleep.
