# A job with an image failed when its agent's data folder was emptied

**How it showed.** The job ended with "RANK 0 exited with 1", though losing that folder is to lose no job. An independent check of the promises found it.

**The cause.** The container's files were in the folder.

**The fix.** They are beside it, in `NAME-containers`, on the same disk as before. The agent removes any there that it has no task for. A job that fails after
its container's folder was removed is shown as lost, with that reason. One that fails while the removal is still under way may be blamed as before.
`container_folder` in a shim's orders is new.

**Still open.** If the data folder is a disk of its own, or others may write to the folder above it, the files stay inside it and the job is lost. So
it is if the whole disk goes. Memory or another disk may have no room for images.

**The tests,** in `tests/agent/executor/test_containers.py`: `test_a_container_outlives_the_data_folder`, the expected failure after it,
`test_a_job_whose_container_loses_its_files_is_lost` and `test_a_container_whose_record_is_lost_is_removed`.
