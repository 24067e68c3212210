# A Mixtral resumed with untrained experts

**How it showed.** An independent test of the frameworks crashed a stock model, which then succeeded with other weights.

**The cause.** The Trainer saves some weights under their names on the Hub, and loads without converting them back.

**The fix.** The callback loads those by `from_pretrained`, or refuses by name. It loads into a copy of the model's structure: the first fix built one from the config, and an independent test found that this failed a model with its own constructor or head. That mends older checkpoints too, and costs a second copy in the processors' memory while it loads. Saving under the model's own names would have changed what other programs read from the checkpoints.

**The test.** `tests/gate/test_exact_resumes.py`, `test_weights_that_are_saved_under_other_names_come_back`.
