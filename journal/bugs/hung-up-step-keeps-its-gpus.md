# A hung-up step trained on beside the next

**How it showed.** After `srun torchrun ... | head`, torchrun was killed 10 s later, while its workers still saved. The next `srun`
was given their GPUs. And while a shim was held up, a killed `srun`'s step and its successor both started. An independent tester of
[the earlier fix](killed-step-keeps-its-gpus.md) found both.

**The cause.** A hang-up reached only each task's process group. Claims were checked only as a request arrived.

**The fix.** A shim notes the descendants of a step that has GPUs before it hangs it up. They are killed after 10 s, or as soon as
another step gets the GPUs, which so starts half a second later. Claims are checked again at the fork, and the request of an
`srun` that has been overtaken is refused.

**The test.** `tests/agent/shim/test_claims.py`.
