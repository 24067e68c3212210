# Seven kinds of line did something else than under Slurm

**How it showed.** The same lines were given to Slurm 22.05, with its database, and to Hocket.

| line | did | now |
| --- | --- | --- |
| `scancel --n x` | cancelled by name | it is ambiguous |
| `scontrol show job "$UNSET"` | showed all | refused |
| `scontrol show hostnames "$UNSET"` | printed the job's, or an empty line | nothing |
| `sbatch --output=none` | made a file | none |
| a backslash in a file's name | stayed, and left the pattern on | switches it off |
| `SLURM_EXIT_ERROR` | nothing | honoured |
| a title in a narrow column of `sacct` | ended with `+` | is cut |

**The cause.** Only allocations, steps and a few listings had been compared.

**The fix.** As above. `scancel` and `scontrol` now have a table with their refused options too. The manual lists the differences that were kept.
Three more changes were undone, since an independent test showed that they broke scripts of 0.3: a repeated filter's last value, a silent `sbatch --quiet`, and refusing `TimeLimit=0`.

**The test.** `tests/slurm/test_same_lines.py` and `tests/slurm/test_tables.py`.
