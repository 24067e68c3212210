# Under the Trainer, a stop changed random augmentation

**How it showed.** A review found that a dataset or collator that draws at random, as for masks, gave other batches
after a stop in the midst of an epoch. The run ended with other weights.

**The cause.** The Trainer restores the generators only after it has loaded its first batches. It seeds its workers
anew, and skips batches without the draws that they made.

**The fix.** The data draws from states of its own, seeded from the process's seed and the epoch (`gate/draws.py`). Data
with indices is seeded again for each batch, so that resuming still loads nothing twice. The costs: persistent workers
are refused for training and turned off for evaluation, and generators are swapped twice for each step.
A review found that a script's own loader was left unseeded if it was a subclass, which is now seeded, or had
`batch_size=None`, which is now refused.

**The test.** `tests/gate/test_huggingface_draws.py::test_a_stop_changes_no_augmentation`,
`test_a_loader_of_the_script_s_own_is_seeded_or_refused`, and
`test_a_stop_changes_nothing_that_evaluation_s_workers_draw`.
