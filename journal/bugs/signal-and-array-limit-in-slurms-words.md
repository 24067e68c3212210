# A signal and an array's limit had other words than Slurm's

The project's own comparison with Slurm found both. A killed script had `ExitCode=137:0` for `0:9`, and elements behind an array's limit waited for `Priority`.
A job's reason tells a signal from an exit code, and its summary now says whether the limit holds it back.

`tests/slurm/test_answers.py`: `test_a_signal_is_shown_apart_from_an_exit_code` and the next.
