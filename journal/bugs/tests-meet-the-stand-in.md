# Three tests failed now and then on a loaded machine

**How it showed.** The test of pins once saw none. In the same run, two tests that lose a submission failed. An independent tester
found them.

**The cause.** Best-fit, which pins nothing, stands in for a planner that is slow to load; a delay of 7 s repeats that failure.
The other two lost their process's first POST of any kind, which a thread left by an earlier test can send. We did not repeat
those.

**The fix.** The tests of pins and flows wait for the planner, and the others lose only a submission. A lab's trial now minds only its own
jobs. The assertions are unchanged.

**The test.** `test_the_schedulers_pins_steer_the_packets`, and the last two in `tests/scheduler/test_restored_replicas.py`.
