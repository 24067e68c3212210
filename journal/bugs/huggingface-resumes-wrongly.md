# With the Hugging Face recipe, a saved stop changed the model

**How it showed.** A stop in the last step trained one beyond `max_steps`, any stop reset the patience of early
stopping, and one at an epoch's last step skipped the evaluation that would have found the best model.

**The cause.** The Trainer looks at its limit only after a step, restores callbacks only if asked, and skips an epoch's
end when it resumes. The callback left before that end.

**The fix.** The callback stops only when the Trainer's evaluation and saving are done, and at an epoch's last step
waits for the epoch's end. It restores other callbacks, and trains nothing once training has ended. A stop's own
checkpoint never becomes the best model. It refuses `ignore_data_skip`. A stop may now wait for an evaluation, and the
callback uses private methods of the Trainer.
It also counts the passes over data that has no length, which the Trainer would resume in the first.

**The test.** `tests/gate/test_huggingface_saving.py::test_a_stop_at_any_moment_changes_nothing`, and
`test_a_stop_does_not_put_off_early_stopping`.
