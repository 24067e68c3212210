# A container's error was given as "Cleaning up image..."

**How it showed.** It was so for an image without `/bin/sh`, under `apptainer --unsquash`. An independent test against other programs' conventions found it.

**The cause.** A runtime's last line was taken for its error, and Apptainer prints another as it tidies up.

**The fix.** A step prints the last ten lines, and a job's reason has as many as fit. Apptainer is told to print only errors, as Podman is.

**The test.** `test_a_runtimes_error_is_shown_though_it_goes_on_to_tidy_up` in `tests/agent/executor/test_step_containers.py`.
