# A background program lost its grace as its script exited

**Found by** CI. `test_a_program_that_ignores_the_warning_keeps_its_grace_after_the_traps` failed about 3 runs in 100 on a busy machine, as it did at f0e1db66.

**Cause.** From reading, since no failing run was traced: the shim lists its children, and then walks down from them. It did not look below a process that had begun to exit, nor at an orphan that became its child during the walk. So for a moment the job seemed empty, and the grace ended.

**Fix.** `family_of` looks below a process that is ending. For a job that is not frozen, `family_as_it_runs` lists the shim's children again until none is new. The wait for a script's loggers had the same race, and uses it too.

**Test.** `tests/agent/shim/test_family.py` forces both orders. The old test then passed 60 of 60 runs under load, which alone proves little at that rate.
