# A stop loses what a script assigned to the framework's options

**How it showed.** A hook changed the clipping of gradients, how often to validate, a limit on the batches or the accumulation.
After a saved stop the first values held again, and the job succeeded with other weights. So it did if a callback acted on the
Trainer's next logged loss, which covers only the steps since the stop. An independent tester of the clients found it.

**The cause.** Lightning's trainer was watched only if a global variable named it, and the Trainer's arguments never.

**The fix.** Both are now watched, as to the numbers that the script's code assigns. **The rest is open:** the Trainer's
accumulation, the most epochs or steps, a scheduler's functions, added callbacks, another optimizer, and that logged loss.
Restoring the accumulation was tried, and does not help, since the Trainer has found its place in the data by then. Refusing any
other change was weighed, and would fail scripts that make theirs in each epoch, and resume rightly today.

**The test.** `tests/gate/test_assigned_options.py`. Two of its tests are expected to fail.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_assigned_options.py`.
