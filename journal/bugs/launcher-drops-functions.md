# A launcher dropped exported bash functions

**How it showed.** At a site with `--launcher`, a script did not get its submitter's `module`. An independent tester of the
clients found it.

**The cause.** The shell that restores a submitter's variables cannot set a name such as `BASH_FUNC_module%%`.

**The fix.** Such names are set by `env -S`, from variables, so that no value is on a command line. It costs a few short
processes when there are functions. Containers get them too, if the image has that `env`.

**The test.** `test_bash_functions_and_limits_act_only_after_the_launcher` in `tests/agent/executor/test_launching.py`.
