# Errors in a script's last traps

## The problem

Traps run after the save, so a command that needs the trainer fails where bash alone would have it succeed. 0.3 turned `set -e` off in the trap on the signal,
so `cp ...; rm ...` deleted the only checkpoint. [Keeping it, with a list of excused commands](bugs/pkill-ends-a-trap-under-set-e.md), lost copies that 0.3 had kept.

No rule can be right for all. In `cat /proc/$p/status; cp ...` the copy must be made, in `verify; cp ...` it must not, and each first command is a program that gives 1.

## The options

Only the last was built. The others were judged by reasoning.

| option | verdict |
| --- | --- |
| Keep the trainer as a zombie under ptrace, so that the trap finds it. | `pkill -f`, `curl` and `srun` would still fail, so the list would stay, beside a tracer. |
| Turn `set -e` off, and stop only at a failed copying tool. | It is the simplest. But `python upload.py; rm ...` deletes the save, and a trap's own `set +e` cannot be seen. |
| Go on, but skip each `rm` after an error. | `rm -rf kept; cp -r saves kept` would leave the old checkpoint, with the new one inside it. |
| Put the error off until something would be destroyed. | Chosen. It needs no list of what may miss the trainer. |

An error is put off only while the trap would find a living trainer under bash alone: the script has used `&`, and the trap has not yet waited. A failed copy never is.
The trap on `ERR` turns `set -e` off, and one on `DEBUG` turns it on again before the next command. So `$-` and a trap's own `set +e` stay true.
This is more code than before, and the list stays, for `set -e` on `EXIT` and so that a `pkill` makes no stop `unconfirmed`.

## The numbers

Sixteen traps each ran on `TERM` and on `EXIT`, under `set -e`, a trap on `ERR` and both, after `train & wait`. They were written for this change, to be hard.
Eleven should keep a copy, and five should stop at a real error.

| | copies lost, of 66 | errors passed, of 30 |
| --- | --- | --- |
| bash alone | 1 | 5 |
| 0.3 | 20 | 20 |
| with the list alone | 44 | 8 |
| now | 16 | 7 |

Six of the 16 were kept by 0.3. In four the script has both guards, and an unlisted command misses the trainer. Its `wait` has then begun the trap on `ERR`,
and bash runs no other inside that, so nothing can put the error off. Turning `set -e` off there would delete saves again. In two a trap on `ERR` exits at a `cp` that really fails.

The cost is that `kill $p; sleep 9; verify; publish` goes on after a failed `verify`, as in 0.3.

## What went wrong on the way

- `builtin command false || :` ends a shell under `set -e`, though `command false || :` does not. An `eval` cures it.
- With the trap on `ERR` removed, the next command's error was missed, since bash looks for that trap before it runs the one on `DEBUG`. It is now a comment instead.
- No trap on `DEBUG` comes before `( ... )`. Telling from /proc that a child had ended cost `(false) || true; rm -rf kept; cp ...` its copy. The subshell now notes its own error,
  which stops only a later `rm` or `mv`.
- `_hocket_go_on` was suspected of [the spin](bugs/bash-spins-after-an-error-in-a-trap.md). None of eight small scripts spun there. It has the `eval` all the same.
