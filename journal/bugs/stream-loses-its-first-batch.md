# Under Lightning a stream that cannot be rewound loses its first batch (open)

**How it showed.** A job trained on its standard input, with `SaveOnSignal` and no stop. It succeeded without having seen the
first batch. An independent review of the callbacks found it.

**The cause.** Lightning reads one batch ahead in a loader that has no length, before any epoch. The callback starts the loader
anew at the first epoch, so that a later attempt can repeat its random draws, and that batch is thrown away. Such a stream looks
like any other.

**The fix.** One was built and undone. It kept Lightning from reading ahead until then. An independent tester of that fix showed
that what a stream sets up at its first batch, such as a generator or a tokenizer, then came after the callback's first look, and
so was lost or refused at a stop. Earlier checkpoints resumed in another order too. That harmed more scripts than it helped.

**The test.** `tests/gate/test_whole_scripts.py`: `test_a_stream_that_cannot_be_rewound_loses_no_batch`, which is expected to
fail. `tests/gate/test_lightning_habits.py`: `test_a_stop_keeps_a_generator_that_a_stream_makes_at_its_first_batch` guards against
that fix.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_lightning_habits.py` and `test_whole_scripts.py`.
