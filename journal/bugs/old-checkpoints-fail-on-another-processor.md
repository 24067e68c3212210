# The tests of 0.2's checkpoints failed on another processor

**How it showed.** On a new machine, CI failed three cases of `tests/gate/test_old_checkpoints.py` every time, in the last bits of the weights.

**The cause.** They compared weights bit for bit with those that another machine had computed. PyTorch picks its kernels by the processor. On a machine where all
passed, `ATEN_CPU_CAPABILITY=default` made two of those cases fail, by 2.2e-8. With `avx2`, or `MKL_CBWR=COMPATIBLE`, all passed there.

**The fix.** Weights may differ by 1e-6, and the rest of a result not at all. The stored files are unchanged. Lost state still shows: the checkpoint that
lacks a queue goes through the same comparison, and is a strict expected failure. Pinning the kernels would not do, since another maker's processor lacks them.
The other tests of the frameworks compare two runs on one machine.
