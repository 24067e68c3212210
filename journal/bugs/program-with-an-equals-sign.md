# `srun` skipped a program whose path had an equals sign

**How it showed.** `srun runs/lr=0.1/train.sh` printed its whole environment, ran nothing and exited with 0. An independent tester
of the clients found it.

**The cause.** Variables that the script has unset are removed by `env`, which takes any word with `=` for one to set. A script's
`#!` line went the same way.

**The fix.** Such a program is started by way of `nice -n 0`, which changes nothing else.

**The test.** `test_a_program_whose_path_has_an_equals_sign_is_run` in `tests/slurm/test_as_slurm.py`.
