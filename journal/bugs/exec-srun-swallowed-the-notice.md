# `exec srun` swallowed the script's notice

**Found by** an independent test of the clients. With `--signal=B:TERM@N` the trainer never heard of its limit.

**Cause.** `srun` takes a SIGTERM from the shim for the job's warning, which its tasks get by themselves. The notice and `scancel --batch` came the same way.

**Fix.** Those two are sent queued, as a deputy's signals already were, so `srun` can tell them apart.

**Test.** `test_an_srun_in_the_scripts_place_passes_on_its_sigterm`, which was written with the fix.
