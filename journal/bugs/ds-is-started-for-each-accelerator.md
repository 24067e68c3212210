# `ds` was started for each accelerator

**How it showed.** `hocket submit -n 2 -- ds w.py` ran each rank twice, and succeeded. An independent test of the clients found it.

**The cause.** DeepSpeed installs its launcher under that name too, which neither the client nor the shim knew.

**The fix.** Both know it. The client counts it only as the command's first word, since elsewhere it is likely a dataset.

**The test.** `test_ds_is_deepspeed_only_as_the_command_itself` in `tests/agent/executor/test_launcher_options.py`.
