# Traps that the shim ran behaved otherwise than in bash (partly open)

An independent comparison with Slurm found these.

| how it showed | cause | fix |
| --- | --- | --- |
| A trap on TERM that ended with `set -e` cost the one on EXIT. | The prelude's own `(exit 143)` then ended the shell. | That is no longer an error. |
| `cp; rm` deleted the only checkpoint after a failed copy. | The prelude dropped `set -e` for the trap on the signal, and the trap on ERR for both. | Both stay, but see below. |
| After `IFS=,` a bare `wait` returned at once. | Ours split the list of jobs by it. | It has its own. |
| A trap hung at `kill $!; wait $!`. | Its helper inherited an ignored SIGTERM. | The prelude catches that instead. |
| A script that trapped all 64 signals went on, unable to open a file. | Its trap had replaced ours. | A stop is declined, and a forced end leaves its traps out and says so. |
| `while kill $!` never ended. | Under `set -e` no `kill` ever failed. | The same `kill` is forgiven once. |
| `while read` from `< <(tail -f log)`, or `lastpipe`, cost the traps. | It looked like `$(train)`. | That pipe is never the shell's input. |

**Still open.** Under Slurm, the trap of `train & wait` finds its trainer alive. Here that has left, so `jobs -p | xargs kill` or `pkill` fails, and `set -e`
would skip the copy in every stop. The first fix guarded all other traps. An independent test showed that `wait $monitor; cp` then lost its copy, since the shim
had killed the monitor. So the guards stay only in a task with nothing in the background. A trap on ERR guards nothing once a parked trainer's kill has begun it, as after any crash.
`kill -0` says that the trainer has left, so `kill -0 $! && wait && cp` copies nothing. Nor does `kill $! && ...`. Letting a first `kill` succeed was tried and undone: it cost `kill $! || cp` and `if kill $!; then wait $! || exit; fi; cp` their copies instead.
Any `$(...)` that is under way still costs the traps, since bash would finish its command with half a value. The status says so.

**Not changed.** `(trap '' TERM; upload) &` is killed with the other shells. Its processes are those of a watcher that publishes when the trainer is gone.

The tests are in `tests/agent/shim/test_traps_as_in_bash.py`.

The cost: as under Slurm, one script's `kill 0` now ends its sibling's copy.
