# Taking turns changed an FSDP2 model's gradients

**How it showed.** In an independent test of timing, a model whose output is a dataclass ended with other weights.

**The cause.** PyTorch's walker builds each container anew, which ran the model's `__post_init__` again.

**The fix.** Our own walker only reads.

**The test.** `test_taking_turns_only_reads_a_sharded_model_s_output` in `tests/gate/test_harmless_library.py`.
