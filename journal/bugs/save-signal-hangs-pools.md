# After `SaveSignal`, multiprocessing could hang for good

**How it showed.** About one in a hundred exits from `with multiprocessing.Pool()` never returned, and
`Process.terminate` did nothing.

**The cause.** Forks inherited the handler of SIGTERM, which only sets a flag.

**The fix.** A fork gets back the handler from before, and SIGTERM is blocked until it has. The handler of any other
signal is still inherited, since `srun` passes a signal to a whole process group. It costs two system calls a fork.
At first this left a trainer that ran in a fork deaf to the stop, as a review found. So a fork gets the handler back when
it first asks whether to save. Another cost: [a plain warning now kills a pool](warning-kills-a-pool.md).

**The test.** `tests/gate/test_saving_forks.py::test_a_child_can_be_terminated`, and the one after it.
