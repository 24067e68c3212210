# Under the Trainer, a callback that used the loader changed the training

**How it showed.** A review ran callbacks beside `SaveOnSignal`, with no stop. If one looked at a batch of the training
loader in each step, the model's dropout repeated itself. If one set something on the loader's `collate_fn`, such as the
share to be masked, nothing happened.

**The cause.** [An earlier fix](huggingface-augmentation-differs.md) seeds the global generators for each batch, and put
the model's aside only while the Trainer itself was loading. It also replaced the collator by a plain function.

**The fix.** Loading a batch leaves the generators as they were, and the collator's stand-in passes on attributes and
calls. The generators are saved and restored once more for each batch.

**The test.** `tests/gate/test_huggingface_draws.py::test_a_callback_may_use_the_loader_as_it_would_without_ours`.
