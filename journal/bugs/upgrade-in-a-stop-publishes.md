# An upgrade during a stop published half a model

**How it showed.** A stop was under way as a site was upgraded from 0.2. The script on the server whose agent came later went on. An independent test of earlier leads found it.

**The cause.** A shim of 0.2 takes SAVE to mean that its peers are held, and the new agent sent that at once.

**The fix.** Such a shim gets HOLD, its answer is passed on, and SAVE follows the scheduler's word that all are held.

**The test.** `tests/agent/executor/test_shims_of_0_2.py`.
