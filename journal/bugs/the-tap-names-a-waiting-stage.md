# When a stage of a pipeline hung, the tap named a sound rank

An independent test of turns found it. The named rank waited for the hung one in `recv`.

**The cause.** Only collectives were counted, so a rank that waited in a receive or a barrier was merely behind.

**The fix.** The tap for gloo counts barriers, and lists each sender and receiver as a group of two. The shims' rule and the file's layout are unchanged, so running shims need nothing new.
A rank that receives from any source, or is in over 64 pairs, is never named.

**What it cost.** Receives and barriers pass through Python too. The tap for NCCL still counts only collectives.

**The test.** `test_only_the_rank_for_which_another_waits_is_named`, in `tests/gate/test_gloo_tap.py`.
