# A monitor or a probe passed for a trainer

**Found by** an independent test of `--after-save`. A script was cancelled as it fetched its checkpoint, and the half was copied over the whole one. It had a background program that left with 0, or had run `python -c 'import torch'`.

**Cause.** Any clean exit on the signal, and any sign of training, counted for the rest of the attempt, even beside `--trainer`.

**Fix.** With `--trainer` no other program's signs count. A background program's 0 counts only if such programs were all the job's work. A sign is in doubt once the script is seen to go on, unless the program ran for 5 minutes or the command's paths are untouched since. Dating the program's exit by a pidfd was weighed: the fetch's first write comes within the same tick of the file system's clock.

A later bug in this fix is in [its own file](a-brief-trainer-s-last-save-passed-for-a-fetch.md).

**Cost.** Without `--trainer`, up to 5 minutes of a brief trainer's work stay uncopied if a later command is cut short, and so does the save of a background trainer that shows no sign, beside other work. A fetch that crashes before the shim's next look is still missed, and so is a program with PyTorch that itself fetches.

**Tests.** `test_a_monitor_does_not_let_half_a_fetch_be_copied`, `test_a_brief_sign_of_training_vouches_for_nothing_that_is_written_later`, and `test_half_a_fetch_is_not_copied_beside_a_monitor` for four ends.
