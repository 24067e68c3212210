# A launcher hid a rank's good exit with 143

**How it showed.** It was a known issue that a good save under torchrun could be shown as `unconfirmed` or `failed`.

**The cause.** The shim read a rank's code from its zombie, which torchrun may collect first. It also began to watch only in a new thread.

**The fix.** It opens each rank's pidfd before the signal, and Linux 6.15 keeps the code there. Older kernels still have the bug. A rank that
dies of the signal after the launcher has seen such an exit stays in doubt, since the launcher may have cut its save short.

**The test.** `test_a_rank_s_143_is_seen_even_if_its_launcher_collects_it_first` in `tests/agent/shim/test_ranks.py`.
