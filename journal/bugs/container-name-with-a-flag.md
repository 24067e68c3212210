# A flag after a container's name gave a fresh container

**How it showed.** A step with `--container-name=toy:no_exec` ran without what earlier steps had put in `toy`, and succeeded. An independent test against other programs' conventions found it.

**The cause.** Only two of Pyxis's four flags were taken off the name. The files were also looked up by name and image together, so another spelling of the image gave a fresh container too.

**The fix.** The name ends at the colon, and an unknown flag is refused. Once a container of a name has been made, later steps keep its image. Unlike Pyxis, `:create` and `:exec` do not fail for a container that exists or does not run. Pyxis itself was not run.

**The test.** `test_a_name_means_the_same_container_whatever_its_flag_and_image` in `tests/agent/executor/test_step_containers.py`, and `tests/slurm/test_pyxis.py`.
