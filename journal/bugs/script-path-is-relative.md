# `Command=` was a script's path as typed

An independent comparison with Slurm found it. After a `cd`, a script read another folder's settings.
The path is now joined to the folder of the submission as it is shown, which also serves jobs that are stored already, and changes no job under its key.

`tests/slurm/test_answers.py`: `test_a_script_can_look_up_its_path_and_its_restarts`.
