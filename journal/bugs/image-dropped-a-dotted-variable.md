# An image dropped a variable with a dot in its name

An independent test of the clients gave `--env model.size=large` with `--image`, and the job succeeded without it. Behind a launcher,
variables are restored by a shell, which cannot name that one. It now goes by `env -S`, as bash's functions do. A name with a space or a
quote still does not pass, nor does any such name in an image without `env -S`.

`test_a_launcher_passes_on_a_variable_that_no_shell_can_name` in `tests/agent/test_sound_jobs.py`.
