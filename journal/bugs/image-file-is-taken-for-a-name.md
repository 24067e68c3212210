# `--image toy.sif` was taken for a name in a registry

**How it showed.** The job failed after its wait in the queue. An independent test of the clients found it.

**The cause.** Only a path that began with a dot counted as a file.

**The fix.** So does one that ends in `.sif` or `.sqsh`, as for `srun`. A job file still needs an absolute path, and its refusal now says so in words.

**The test.** `test_an_image_s_file_is_in_the_working_folder` in `tests/cli/test_job_files.py`.
