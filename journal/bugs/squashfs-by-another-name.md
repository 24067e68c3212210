# An image named `.sqfs` ran without its variables and its folder

**How it showed.** Under Apptainer another program of the same name ran, from a plain `PATH`. An independent test against other programs' conventions found it.

**The cause.** An Enroot image was told by two suffixes.

**The fix.** It is told by its first four bytes.

**The test.** `test_enroots_file_gives_its_variables_and_its_folder` in `tests/agent/executor/test_step_containers.py`.
