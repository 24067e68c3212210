# `--exclude` refused the names that sinfo shows

An independent test of the clients found it. Slurm's commands call a server by its agent's address, and admission knew only its name.
The replica now translates addresses before it writes the submission, for every client. It checks the new list's length, since an entry that is out of bounds could not be read back.

`tests/slurm/test_answers.py`: `test_a_node_can_be_excluded_by_the_name_that_sinfo_shows`.
