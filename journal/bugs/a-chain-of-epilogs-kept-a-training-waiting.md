# A chain of epilogs kept a training off idle GPUs

**How it showed.** In an independent test of the servers, 14 CPU jobs ended 3 s apart, each with an epilog of 4 s. A training on that server waited for 40 s.

**The cause.** No prolog began while any epilog ran, and each epilog began at once, even ahead of a launch that had come first.

**The fix.** They take turns in the order in which they came. A launch waits for the epilogs that were due when it first had room, and later epilogs wait for it. A lone task's start took a second such turn, [which was a mistake](a-lone-job-waited-for-two-epilogs-in-turn.md).

Letting the prolog run beside the later epilogs would have been simpler, but sites' hooks rely on that never happening.

**Its cost.** An epilog can begin later, by the time of those before it.

**The tests.** The last three of `tests/scheduler/core/test_harmless_epilogs.py`.
