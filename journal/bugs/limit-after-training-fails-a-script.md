# A script with a trap fails if its limit comes after its training

**How it showed.** The time limit of a `--requeue-at-limit` script with `trap 'exit 1' TERM` came while it published, after its trainers
had finished. It failed for good. An independent check of the promises found it. With `exit 143` it fails too, and with no trap it succeeds.

**The cause.** A script with a trap is taken for the trainer when nothing in it has a handler. So it is signalled, and leaves with no change
to its checkpoint. That is a failed save, after which a job is not requeued, lest it repeat the same work for ever.

**Open.** From outside, this trap looks like one that is the save and fails. The shim would have to report whether the checkpoint changed at any time in the
attempt, which needs a new agent protocol and a new rule. It was found after the code was frozen for the release, so that was not built.
The checkpoint is whole, so the job can be submitted again.

**The test.** `tests/slurm/test_outcomes.py`: `test_a_script_with_a_trap_does_not_fail_if_its_limit_comes_after_its_training` is expected to fail.

**Since then.** `test_a_script_with_a_trap_does_not_fail_if_its_limit_comes_after_its_training` passes.
