# Three settings of a job file were misread

An independent test of the clients found it. `~` made a folder of that name, an empty `workdir` was the submitter's, and `pass_env` beside `login_env` passed nothing.
The command had a rule of its own for the folder, and no code did the rest. Now the command and Python share `client/logins.py` for all three.

`tests/cli/test_job_files.py`.
