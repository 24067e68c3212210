# A long chain held up an array's cancellation

**How it showed.** An independent test of the core read it in the code, and a test then showed it. A user cancelled an array with many running elements, and then the head of a long `afterok` chain. The elements ran on until the whole chain had been cancelled, and the answer to the first cancellation waited as long.

**The cause.** The agenda serves a user's newest item first, and each job of a chain adds the next.

**The fix.** Arrays that are being cancelled are in a second line of their user's, which has its own turn. Serving the oldest item now and then would not do, since the array may lie among many others.

**The cost.** While both lines have work, that user has two turns. An entry does no more than before.

**The test.** `test_a_long_chain_that_ends_meanwhile_does_not_hold_it_up` in `tests/scheduler/core/test_cancelling_a_wide_array.py`.
