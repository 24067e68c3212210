# A stopped Lightning job forgot its best model

**How it showed.** An independent tester of the clients added a plain `ModelCheckpoint(monitor="val")` to the recipe. After a `saved`
stop, `ckpt_path="best"` gave a worse model, and the job succeeded.

**The cause.** Its folder is the logger's, which is new in each attempt. Lightning drops the best scores when the folder has changed.

**The fix.** When a training resumes from the callback's own checkpoint, the saved state is given the new folder's name, so the scores and
paths are kept. Moving the callback back to the old folder would overrule a script that names a new one, as under Hydra.

**What it cost.** Lightning deletes nothing outside its present folder, so an earlier attempt's best models stay when they are beaten.

**The test.** `test_a_stop_keeps_the_best_model_when_its_folder_changes` in `tests/gate/test_whole_scripts.py`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_whole_scripts.py`.
