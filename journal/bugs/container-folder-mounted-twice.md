# A container failed if its working folder was mounted twice

**How it showed.** With a working folder such as `~/project/..`, or one that the site mounts itself, Podman refused a
"duplicate mount destination".

**The cause.** Our mounts were compared only with each other, and only as text.

**The fix.** With an image, `..` is taken out of the path first, as a shell's `cd` does. A folder that the site's
options mount at its own path, as in `/data:/data:ro`, is left to them. It cost nothing.

**The test.** In `tests/agent/executor/test_containers.py`: `test_a_working_folder_may_go_up` and
`test_a_working_folder_may_be_a_volume_of_the_site`.
