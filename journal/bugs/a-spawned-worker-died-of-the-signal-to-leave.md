# A spawned worker died of the signal to leave

**Found by** a review of a changed test, which no longer checked that a loader's worker leaves with 0 when its parent ends it. With that check, a spawned worker failed.

**Cause.** The worker blocks that signal, and one thread waits for it. But a spawned worker has imported PyTorch by then, and a thread that an import has started still takes the signal.

**Fix.** The parent blocks it while it starts the worker, so every thread inherits that.

**Cost.** None.

**Tests.** `test_a_loader_s_workers_outlive_that_signal_but_not_their_parent_s`.
