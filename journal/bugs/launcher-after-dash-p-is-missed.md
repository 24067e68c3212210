# A launcher after `$TIMER -p` was missed

**How it showed.** In generated lines, in an independent test of this round's fixes. 0.3 found it.

**The cause.** After an unknown command `-p` was taken to have a value, as in `conda run -p`.

**The fix.** A torchrun or mpirun with something to launch is no such value. **It is still open for deepspeed**, which is a common name of an environment.

**The tests.** The last two in `tests/client/test_launcher_after_values.py`. The second is expected to fail.
