# Saving a step again deleted the Trainer's only checkpoint

**How it showed.** With `save_total_limit=1`, a stopped job trained again from step 0, and one that was never stopped succeeded
with an empty folder. Larger limits lost one older checkpoint. An independent review of the callbacks found it.

**The cause.** A step that the Trainer has saved is saved again after its epoch's end. Meanwhile the first save was kept as
`checkpoint-N.old`, which the Trainer counts. Where the folders' times lie within a second it goes by their names, took that one
for the latest, and deleted the new one.

**The fix.** The first save is kept as `earlier-checkpoint-N`, which only `last_checkpoint` knows. The cost: one that a kill
leaves behind is not deleted by the limit.

**The test.** `tests/gate/test_huggingface_second_save.py`: `test_it_costs_no_checkpoint`, and
`test_the_first_save_serves_if_the_second_is_cut_short`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_huggingface_second_save.py`.
