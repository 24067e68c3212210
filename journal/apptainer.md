# Running a real Apptainer

**The problem.** Its command line had been written from the manual. Under Apptainer 1.4.5 no device could be opened,
files stayed in the server's `/var/tmp`, and a login's `LD_LIBRARY_PATH` hid the libraries of `--nv`.

**Devices.** `--bind=/dev:/dev` is mounted with `nodev` over the `/dev` that Apptainer brings anyway. Under `--contain`
the same option is what brings in the real one. Always using `--contain` would be one rule, but it also drops
the site's bind paths. So the option is given only if the site's options contain the job.

**Files.** `/tmp`, `/var/tmp` and the image cache are in the task's folder, which the agent removes. So a `docker://`
image is fetched for each job, as under Podman. Unpacking an image still makes an empty `~/.apptainer`, even with
`APPTAINER_CONFIGDIR` set.

**Variables.** A list of names to protect (`PATH`, `LD_LIBRARY_PATH`, `PYTHONPATH`) would miss the next one. Dropping the
login altogether would lose `NCCL_*`. So each of the login's variables, and Hocket's defaults, yields if the image sets it.

**Found by the tests.** conda-forge's build could not convert an image until its own folder was on the `PATH`. A SIF file
cannot be mounted where users may not open `/dev/fuse`, as on the test machine. So the tests use `--unsquash`, and a
mounted SIF file has not been run.
