# A declared -0.0 made a replica diverge

**How it showed.** An independent test submitted `--gbps 0.0`, restarted a replica, and submitted `--gbps -0.0`.

**The cause.** Profiles were interned by equality, and digests hash bytes. So the state depended on what its process had seen.

**The fix.** Profiles are interned by their bytes.

**The test.** `tests/scheduler/core/test_minus_zero.py`. Its first form passed without the fix, since a small waiting job is packed and not interned. It now submits an array.
