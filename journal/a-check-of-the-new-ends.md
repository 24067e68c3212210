# What an independent check found in the shim's ends

The new procedure had passed its author's scripts. Twenty batch scripts of other kinds were run in a lab, most of them under the last
release too, and 26 commands were run with and without the bash prelude. Containers, real cuts, killed agents and an upgrade followed.

| find | cause | what was done |
| --- | --- | --- |
| Under `--signal=B:USR1`, `trap 'kill -USR1 $!; wait' USR1; train & wait; publish` published. | `B:` named the script as the trainer, so it was never frozen. | `B:` names it only if no other trainer is found. |
| `set -e; trap 'test -e done; publish' EXIT` published. | The prelude turned off `-e` and `-u`. | `-u` stays, and `-e` is back for the trap on `EXIT`. |
| No trap ran, and the stop was shown as saved. | Root needs `CAP_SYS_RESOURCE` to set another account's limits. The tests of traps had used one account. | The job's account runs `prlimit`, and a failure is shown. |
| A shim died, once in about 290 tests. | A thread had taken a frozen process's id, and `pidfd_open` gave ENOENT. | That counts as gone. |
| `srun bash -c 'source env && train'` died of `--signal`. | The prelude's trap kept bash from becoming the trainer. So did `--data_source`. | In `bash -c` that trap awaits the command's own first. |
| `[[ $_ != $0 ]]` took every script for sourced. | The prelude changed `$_`. | It restores it. |
| A bare `wait` in a trap hung under `exec > >(tee log)`. | It waits for `tee` too. | At an end it waits only for the shell's jobs. |
| A whole save was shown as `killed`. | Its srun was cut off, and never left. | That matters only if a trap waits for it. |
| A `--requeue` script failed for good after cuts of 8 and 35 s, in 4 of 4 runs. | srun waits for the cut to end, and by then every shim answers. | srun names the servers that it missed for 5 s. Then 0 of 4 failed. |

The third was first put down to containers, where it showed. They had nothing to do with it.

## Not chosen

- **Ending a named script after its trap.** It would lose the saves of `trap told=1` and of `train & wait; wait`.
- **Keeping `-e` in the trap on the signal.** Its usual `kill $pid; wait $pid` fails once the trainer has gone, before any copy.
- **Running traps at half the grace,** for a trap that tells its trainer to save. Another kind would then copy half a checkpoint.
  The status names the cure instead.
- **Counting a step as lost whenever srun missed its server.** A paused srun looks the same. The scheduler must have missed it too.
- **Deleting the last `ptrace` call.** It only detaches. Without it a program that calls `PTRACE_TRACEME` stops for ever at its next signal.
