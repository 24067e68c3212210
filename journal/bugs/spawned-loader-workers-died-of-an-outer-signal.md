# Spawned loader workers died of an outer signal

**Found by** a review of guests. An outer scheduler's SIGTERM killed them, and PyTorch raised before the save.

**Cause.** Workers were protected by a hook on forks.

**Fix.** The library wraps a worker's target as its process starts, so any way of starting it works, also before `Stops` is made. An independent test found that a `tee` dies of the signal too, so a broken output then goes to /dev/null. Blocking the signal during that start was not chosen: a fork server would keep the mask for all its children.

**Cost.** A worker still dies while it starts, or if it was started before the library was imported. A `print` in the instant of its reader's death still raises.

**Tests.** `test_a_loader_s_workers_outlive_that_signal_but_not_their_parent_s`, and the two that follow it.
