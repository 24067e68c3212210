# After Ctrl-C every command said that nothing was done

**Found by** an independent test of the clients. `hocket submit --follow` said so of a running job, and exited with 1, which promises that nothing changed.

**Cause.** Click turns an interrupt into the `Abort` of a declined question, and `run` took both for the latter.

**Fix.** Only a question's own `Abort` says that. An interrupt exits with 130 and says nothing, as in 0.4.
An interrupted `sbatch` now exits with 75, and gives the key of the job that it may have made.

**Test.** `tests/cli/test_interrupts.py`.
