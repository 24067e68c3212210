# A monitor counted as a failed save

**Found by** an independent test of `--after-save`. A program in the background left with 1, or stayed, and a whole checkpoint was not copied. So it was with a trainer whose handler only exits with 1.

**Cause.** Any such end of a program that got the signal counted as a failed save.

**Fix.** It does not if the paths that the command names have a file of this attempt, and no file or folder there has changed since the end began. A search that runs out of time proves nothing. Judging only known trainers was not built: it would miss the cut save of one that shows no sign.

**Cost.** Two searches, only after such an end. A command that names a folder which the job writes, but hides its true source in a script, is misjudged.

**Tests.** `test_a_monitor_that_fails_or_stays_is_no_failed_save`, and `test_a_handler_s_error_spoils_no_save_that_it_is_seen_to_leave_alone`.
