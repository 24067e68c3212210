# A training's first hook takes the resumed weights for the first ones

**How it showed.** An independent tester of the clients kept a copy of the weights in `on_train_start`, and blended with it in `on_train_end`.
After a stop the job succeeded with other weights. **It is open.**

**The cause.** Lightning calls that hook in each attempt, after it has loaded the checkpoint. What the hooks before the first epoch make is not saved, since each
attempt makes it again. Here it makes something else.

**Why it is not mended.** Putting the first attempt's values back would be right here, and wrong for a hook that means to read the resumed weights, such as one that
starts an average from them or notes the step that this attempt began at. Both only set an attribute, so they look alike. Loading again after those hooks
[was tried, and undone](first-hooks-overwrite-resumed-weights.md). Nothing more was built.

**The way round.** Take the copy in the constructor, as a buffer.

**The test.** `tests/gate/test_whole_scripts.py`: `test_a_first_hook_does_not_take_the_resumed_weights_for_the_first`, which is expected to fail.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_whole_scripts.py`.
