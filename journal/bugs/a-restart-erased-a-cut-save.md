# A restart erased a cut save from the record

**Found by** an independent test of `--after-save`. A trainer died in a save, torchrun started it again, and at its next crash the half-written file was copied.

**Cause.** The shim forgot the saves of departed trainers as soon as another registered.

**Fix.** The save counts as failed until a later one is whole. So a job that goes on to finish still copies.

**Cost.** Saves of which the library is not told do not make up for it.

**Test.** `test_a_spoiled_save_stands_until_a_restarted_trainer_has_a_whole_one`.
