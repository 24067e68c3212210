# A checkpoint was saved where the next attempt could not find it

A job was submitted through the client with `checkpoint="run"` and no working folder. Each stop was `saved`, and each attempt
began at step 0.

Such a job gets a new folder on its server for each attempt, and the relative path was taken to be in that.

`JobSpec.lasting_checkpoint` leaves out a path in that folder, and one in `/dev/shm`, which is also new for each attempt. The API
refuses such a job. One that was accepted earlier counts as having named no checkpoint. Hocket still cannot know that another
path is on a disk of one server alone.

Tests: `test_without_a_checkpoint_that_lasts_no_stop_is_saved_or_planned` in `tests/scheduler/core/test_stops.py`, and
`test_a_job_that_cannot_show_a_save_is_told_so_or_refused` in `tests/end_to_end/test_stops.py`.
