# Gloo aborts a training that has finished

The test of the Accelerate recipe once ended with a failed job, on a machine with a load of up to 85, and the log was lost. The recipe had just begun to delete old checkpoints.

That is not the cause: it deletes only after the rename, and a start takes the highest step. Twelve more runs of the test passed, and so did 84 runs of the last attempt alone.

That attempt loads, saves, reduces one flag and exits. If gloo's thread has not had a core by then, it is the last to hold the flag's tensor, needs Python to free it, and aborts
the process: `terminate called without an active exception`. With those threads at idle priority, both of two runs did so. The library kept its own calls' tensors for this reason, but not
the script's. So this is the likely cause, though without the log it is not proven. `pytorch_stops` now waits at exit until no thread of gloo's is runnable, and ten of ten such runs ended well.

The test is in `tests/gate/test_pytorch_saving.py`.
