# The manual's copy destroyed the last checkpoint

**Found by** an independent test of stops. On a full disk the stop was declined, but `cp -r` had already written over the old files.

**Fix.** The command copies to a folder beside the checkpoint and syncs. It then moves what it can, and links the rest into place.

One switch of a symbolic link would replace everything at once, but several servers cannot share it. A draft inside the checkpoint would be fetched by the next attempt, and copied into another server's draft.

**Cost.** Room for two checkpoints. Files are replaced one by one, so a checkpoint of several needs a folder for each step.

**Tests.** `tests/agent/shim/test_the_manual_s_copy.py` takes the command from the manual, fills the disk, and kills it before and in each program. No power was cut.
