# Workers that took their shards from a queue were failed as copies (partly mended)

**How it showed.** A sharded evaluation under `srun torchrun --standalone` failed with "separate copies". It was a known issue.

**The cause.** Its processes, commands and variables are those of true copies. Only what the program does differs.

**The fix.** A main file that takes from a queue or a lock, and has no word of training, is not judged. A queue in another module is still missed.

Never failing copies was not chosen. A script with `--nnodes=1` would then succeed with a wrong model, and its dependents would start.
Asking for a process group as evidence would let workers pass that make none, as Accelerate's lone ones do.

**The test.** `test_a_program_may_pick_its_own_shard` in `tests/agent/shim/test_worlds.py`. There, `test_a_module_may_take_its_shard_from_a_queue` is expected to fail.
