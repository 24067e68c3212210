# `hocket down` deleted a folder that was no lab

**How it showed.** A real site's folder, with the only copy of its keys, or a user's project, was deleted because it
held something named `lab`.

**The cause.** Anything of that name passed for the lab's marker, and the whole folder was then removed.

**The fix.** The marker must be a regular file that begins with its own text (`lab/folder.py`). It also lists the
lab's files, and only those are deleted, so a model that a job saved beside them stays. The reaper and `hocket down`
share that code.

**The test.** `test_down_spares_a_folder_that_only_has_something_named_lab` and
`test_a_labs_end_deletes_only_its_own_files`, in `tests/cli/test_folders_and_people.py`.
