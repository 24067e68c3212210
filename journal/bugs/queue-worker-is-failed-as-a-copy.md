# Workers that took their shards from a queue were failed as copies (open)

**How it showed.** A sharded evaluation under `srun torchrun --standalone` failed with "separate copies". It was a known issue.

**The cause.** Its processes, commands and variables are those of true copies. Only what the program does differs.

**The fix.** None. A try spared a main file that took from a queue or a lock, and had no word of training. An independent test then had true copies succeed, since they prefetched through a queue of their own. A lock may likewise guard only the results. It was undone.

Never failing copies was not chosen. A script with `--nnodes=1` would then succeed with a wrong model, and its dependents would start.
Asking for a process group as evidence would let workers pass that make none, as Accelerate's lone ones do.

**The test.** `test_a_program_may_take_its_shard_from_a_queue` in `tests/agent/shim/test_worlds.py` is expected to fail.
