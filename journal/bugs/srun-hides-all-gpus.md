# After `unset CUDA_VISIBLE_DEVICES`, tasks saw no GPU

**How it showed.** Every task got an empty `CUDA_VISIBLE_DEVICES`, so a framework could train on the processor in
silence.

**The cause.** `srun` took the job's devices from its caller's copy of that variable.

**The fix.** It takes them from `SLURM_JOB_GPUS`, so each step is given its GPUs anew. It cost nothing.

**The test.** `tests/slurm/test_as_slurm.py::test_a_step_is_given_the_job_s_gpus_anew`.
