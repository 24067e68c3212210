# Under Lightning a stream lost its first batch

**How it showed.** A job trained on its standard input, with `SaveOnSignal` and no stop. It succeeded without having seen the
first batch. An independent review of the callbacks found it.

**The cause.** Lightning reads one batch ahead in a loader that has no length, before any epoch. The callback starts the loader
anew at the first epoch, so that a later attempt can repeat its random draws, and that batch was thrown away.

**The fix.** Lightning is kept from reading ahead until then. This replaces one more of its private functions, for that moment. A
loader's workers still start early, and would take rows from a source that they share with later workers, such as a queue.

**The test.** `tests/gate/test_whole_scripts.py`: `test_a_stream_that_cannot_be_rewound_loses_no_batch`.
