# Traps that the shim ran behaved otherwise than in bash (partly open)

An independent comparison with Slurm found these.

| how it showed | cause | fix |
| --- | --- | --- |
| A trap on TERM that ended with `set -e` cost the one on EXIT. | The prelude's own `(exit 143)` then ended the shell. | That is no longer an error. |
| `cp; rm` deleted the only checkpoint after a failed copy. | The prelude dropped `set -e` for the trap on the signal, and the trap on ERR for both. | [Both stay](pkill-ends-a-trap-under-set-e.md). |
| After `IFS=,` a bare `wait` returned at once. | Ours split the list of jobs by it. | It has its own. |
| A trap hung at `kill $!; wait $!`. | Its helper inherited an ignored SIGTERM. | The prelude catches that instead. |
| A script that trapped all 64 signals went on, unable to open a file. | Its trap had replaced ours. | A stop is declined, and a forced end leaves its traps out and says so. |
| `while kill $!` never ended. | Under `set -e` no `kill` ever failed. | The same `kill` is forgiven once. |
| `while read` from `< <(tail -f log)`, or `lastpipe`, cost the traps. | It looked like `$(train)`. | That pipe is never the shell's input. |
| `if kill $!; then wait; cp` copied nothing. | The trainer had left. | A first `kill` succeeds in the trap on the signal, as in plain bash. On EXIT that cost `kill $! \|\| cp` its copy. |
| `(trap '' TERM; upload) &` was killed though a trap awaited it. | It is a shell. | It goes on once a trap waits, unless it inherited that shield, reads a pipe or holds a trainer. |

**Still open.** `kill -0` says that the trainer has left, so `kill -0 $! && wait && cp` copies nothing. The other answer would cost `kill -0 $! || cp` its copy.
A script that traps every signal leaves none by which to run its traps alone.
Any `$(...)` that is under way still costs the traps, since bash would finish its command with half a value. The status says so.

The tests are in `tests/agent/shim/test_traps_as_in_bash.py`.
