# Two tests that failed on a starved machine

Each had failed once in our own runs, under heavy load. We ran them with their whole lab on one core, beside busy loops.

**`test_srun_waits_for_room_that_a_step_from_outside_has`** fills a server with a step of 256 processes. A client waits for a step's start for its `abandoned_after_s`, which is 120 s, and
so many forks took longer. Beside 30 loops the test failed with the same error as before. That step now has 600 s, and beside 30 loops the test passed in 225 s, once. Its neighbour
uses the same step. Nothing that either asserts has changed.

**`test_a_trap_has_all_of_its_grace_after_the_wait_for_a_silent_shim`** had a trap sleep for 5.5 s of its 8, and then start `touch`. The shim's work before the trap, and the trap's own forks, came out of
the 2.5 s that were left. Beside 12 loops about 2 s remained, and beside 28 as little as 1 s. It failed in one of 27 runs, the second, before we had begun to record the shim's times. So that this was the cause is inferred.

The trap now runs until it is killed. It must still have had 5.5 s, and the kill must come no sooner than the whole wait and grace after the cancellation, which is new.
Beside 28 loops it had 6.9 to 8.0 s, in four runs. With the wait cut to 5 s in the shim's deadline, both cases fail. A shim that stands still for over 2.5 s just as its wait ends would still fail it:
its deadline is set at the cancellation, so that delay does come out of the grace.
