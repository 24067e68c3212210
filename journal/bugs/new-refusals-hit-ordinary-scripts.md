# New refusals hit ordinary scripts (partly undone)

**How it showed.** An independent tester of the callbacks ran ordinary scripts before and after the fixes for [state that a stop did not
see](state-inside-a-library.md) and for [lost hooks](hook-lost-at-a-stop.md). Several that had resumed with the same weights now
failed at their first stop. And a model with 100,000 of its own objects in a list took 55 s of processor time where it had taken 7.5 s.

**The cause.** Those fixes saw more changes, but could save few of them, and looked at every object outside data.

| the habit | now |
| --- | --- |
| meters by name, a `defaultdict` with any factory, or named tuples, in what an epoch's start made | saved (`gate/filled.py`; `filled` in a stop's state) |
| an optimizer that the framework does not know | saved (`gate/optimizers.py`); refused if it has gained parameters |
| optimizers in a list inside the framework's | left to the checkpoint |
| an `itertools.count` of whole numbers | saved |
| other things that steps collect in a list or a dictionary that an epoch's start made | undone: it begins anew, unless it has an iterator |
| the same hook added by each epoch, for gradients or returning nothing | undone: it counts once |
| a hook that returns nothing, added by Lightning's validation | undone: let pass, unless a flag has changed |
| a row of data that sets a flag or fills an empty container | undone: taken for a cache |
| over 4,096 of the script's objects in one container | undone: a sample is compared |

**What it cost.** Each part that was undone brings back a silent loss for a rarer script, which looks the same from outside. One list
of images goes to a log, and another's length scales the loss. One hook that piles up clamps the gradients, and another doubles them. One
hook that returns nothing prints its part's result, and another changes it in its place. One row's flag says that it is loaded, and
another's that it is hard. The sample is a choice of cost. A `cycle` or a generator that serves only a log is still refused until it is `trusted`.

**The tests.** `tests/gate/test_ordinary_scripts.py`. Its `test_nothing_is_lost_in_silence` is expected to fail, once for each part that was undone.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_ordinary_scripts.py`.
