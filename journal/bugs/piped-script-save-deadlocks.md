# A stop of `bash run.sh | tee log` idled until its save limit

The trainer saved at once. The job then held its servers for the whole save limit, was shown as killed, and never ran its
traps.

The shim awaited every foreground child of a paused shell. `tee` waited for the inner shell, which was paused until `tee` had
ended.

A save is now over when its trainers have left. Wrappers are then ended from the innermost out, and each gives its pipeline
up to 5 s to finish. If the trainer ran in the background and something runs in the foreground, a changed checkpoint decides.

Tests: `test_traps_run` and `test_no_wrapper_goes_on_and_none_spoils_the_save` in `tests/agent/shim/test_wrappers.py`.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_traps_run`.
