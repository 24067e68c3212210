# A stop lost state that the callbacks did not look at

**How it showed.** An independent tester of the frameworks' recipes found it. A stop was shown as saved, and the job ended with
other weights. Under Lightning that took a random generator of the script's own, a dataset's list that a hook shuffled in its place,
a transform in a list, a sampler's weights, a copy of the model in a callback, or a global variable. Under the Hugging Face
Trainer it took any changed attribute, a frozen parameter, or a dataset's own generator.

**The cause.** Lightning's callback looked neither inside data and containers nor at generators and variables. The Trainer's
saved no attributes.

**The fix.** Both use one survey of the places that can hold state (`gate/holders.py`). It follows only the variables that the
script's own code names, so a library's are left alone. It first refused every global flag, and did
[other harm](a-stop-harmed-ordinary-scripts.md). What was changed in its place is restored there. The Trainer skips batches without loading them, so its data's own
generators are seeded for each batch. What else such data keeps changing as it loads is refused by name.

**What it cost.** Each of an epoch's three passes now looks into data, at a sample if it is large. A cache that a dataset fills in
the training process is saved at a stop, unless it is `trusted`. More harmless objects are refused until they are named there.
Under the Trainer, a dataset's own generator gives other numbers than without the callback, and a stop writes one more file for each process,
`hocket_RANK_of_SIZE.pt`. [Some state is still lost](state-inside-a-library.md).

**The test.** `tests/gate/test_state_outside_checkpoints.py`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_state_outside_checkpoints.py`.
