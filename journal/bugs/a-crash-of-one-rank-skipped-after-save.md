# A crash of one rank skipped `--after-save`

**Found by** an independent test of stops. All of the attempt's checkpoints stayed on the server.

**Cause.** The other ranks were asked to save, and could not without their peer. That counted as a failed save, though none had begun.

**Fix.** The library says how its last save stands. Trainers that are stuck after a whole save are awaited for only two thirds of the time, or the copy would have had a second.

**Cost.** Such a trainer can no longer begin a save in the last third. The library of 0.5 does not say, and is judged as before.

**Test.** `test_a_trainer_that_is_stuck_between_saves_leaves_time_to_copy_the_last`.
