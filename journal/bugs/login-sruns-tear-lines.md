# Parallel `srun`s under `salloc` tore each other's lines

An independent test of the fix for batch scripts found it, with `srun a & srun b & wait` into a file and into a pipe.
The deputy wrote whole lines, but they reached the login node cut at any place, and each piece was written as it came.

The login node's `srun` now joins the pieces and writes whole lines, by the same code as in a job, unless it has `--unbuffered`.

`tests/slurm/test_login_output.py`.
