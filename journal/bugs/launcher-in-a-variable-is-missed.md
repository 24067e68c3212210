# Launchers that 0.3 found were missed

An independent reading of the changes found it before a release. After `CMD=(mpirun); CMD+=(...)`, `declare -a`, `run $CMD` or `time -p`,
a job got a launcher for each accelerator, and failed.

The first fix of `launcher-that-is-only-named.md` counted a launcher only where it could prove a run: it followed variables to their
uses, and listed the wrappers' switches. A shell has too many ways to run a variable, and wrappers have too many switches.

A launcher again counts where it is assigned. One question settles both a variable and the word after an option: does something to
launch follow? That is a program, a variable that is no option's value, or an option such as `--nproc-per-node`.
It is still a guess: `$PYTHON $SCRIPT --how deepspeed "$@"` counts, as it did in 0.3.
After `mpirun` any plain word is a program, since MPI's have no suffix. Without that, `time -p mpirun train` was missed.
That holds only if no program comes before it: the first try took `$PYTHON $SCRIPT --mode mpirun data` for a launch.

A comparison with 0.3's parser, on 8,120 generated lines, showed that over two in five of those were still missed. They were chosen to be hard, as
`conda run -n ml --no-capture-output mpirun train` is: its `-n` passed for mpirun's. An option's value is no longer taken for a program, the wrappers'
common switches are known, and a value with `mpirun` and more in it is read as a command. `$(which mpirun)` counts at the start of a line, but not in a script with branches,
where 0.3 may have been right to miss it. A launcher of a program with no suffix, after a switch that is not listed, can still be missed.
The first try was wider, and an independent test had it imagine launchers in `uv sync --no-build-isolation-package deepspeed`, a list of packages and a `[[ ]]`.

`tests/client/test_scripts.py`: `test_a_launcher_is_found_behind_variables_and_switches` and
`test_a_launcher_of_any_program_is_found_after_a_wrapper_s_switch`.
