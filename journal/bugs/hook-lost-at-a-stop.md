# A stop lost a hook that a step had added

**How it showed.** An independent tester of the callbacks found it. Under Lightning and the Trainer, a run that added a hook to its
model at some step went on without it after a stop, and ended with other weights. A review then found the same for a hook that was
removed, and for hooks that pile up with each epoch. It also found that any new hook, even one that each epoch adds and removes, had
every changed flag refused.

**The cause.** Hooks were only counted, as a reason to distrust flags.

**The fix.** A stop notes which hooks the run has added and removed (`gate/hooks.py`). After its first step, and before any
checkpoint has that step, the next attempt refuses by the part's name unless it has done the same. To refuse at once would hit
the scripts that add a hook whenever it is missing. The rule about flags is gone.

**What it cost.** A hook that only logs, and is added at one fixed step, is refused until it is `trusted`: it looks like one that
changes the result. Two habits were [since let pass](new-refusals-hit-ordinary-scripts.md). Hooks are told apart by their functions' names, and one that the first step adds again is taken to be in time.

**The test.** `test_no_run_goes_on_with_other_hooks` in `tests/gate/test_scripts_that_set_up_late.py`, and two of its `HABITS`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_scripts_that_set_up_late.py`.
