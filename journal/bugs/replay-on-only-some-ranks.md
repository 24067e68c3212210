# A crash in a stop's save could leave only some ranks to replay

**How it showed.** An independent test of the frameworks found it by reading.

**The cause.** A stop at one of the Trainer's own checkpoints adds a token to each rank's file. Only ranks with one ran the replay's collective.

**The fix.** The ranks first agree that all have one.

**The test.** `tests/gate/test_exact_resumes.py`, `test_a_crash_between_the_ranks_writes_spoils_no_checkpoint_of_the_trainer_s`.
