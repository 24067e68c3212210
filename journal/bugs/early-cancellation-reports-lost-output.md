# An early cancellation reported lost output

**How it showed.** About a tenth of the jobs with `--output` that were cancelled as they started took 5 s to end, and showed a loss. An independent check of the promises found it.

**The cause.** For a moment the copier is below the job's process. It was frozen with that, and never thawed.

**The fix.** A survey leaves out copiers wherever they are, and one that is announced late is thawed.

**The test.** `test_a_copier_that_is_still_below_its_job_is_not_frozen` in `tests/agent/shim/test_whole_lines.py`.
