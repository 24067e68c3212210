# Traps that misjudge a stopped trainer, or hold up its stop (open)

An independent tester of [the tracer's fixes](bug-watched-shell-ended-wrongly.md) showed each of these on a real cluster. The first was
new, and the others had been suspected.

| the script | what happens | the cause | what avoids it |
| --- | --- | --- | --- |
| Its `EXIT` trap publishes if `$?` is 0. | Half a model is published. | A trainer that has saved exits with 0, and a signal does not change bash's `$?`. | `trap 'exit 143' TERM` |
| It has `out=$(train)` and a trap that exits, and its `EXIT` trap acts on `out`. | Likewise. | The assignment is the present command, which bash finishes before a trap. | Setting a flag in the next command. |
| It has `train && ok=1 && exit`, a trap that returns, and an `EXIT` trap that acts on `ok`. The machine is x86, and refuses watchpoints. | Likewise. | Those commands make no system call, so the tracer sees only the `EXIT` trap begin. | Ending the trap with `; exit`. |
| Its `EXIT` trap copies the save, and the job is cancelled. | The trap can run before the save, and miss it. | A plain warning reaches the script and its trainer at once. | `trap 'exit 143' TERM`, with the trainer in the foreground. |
| Its trap is `wait \|\| exit`, beside a bystander. | The stop runs to its limit, and a sound save is shown as killed. | Bystanders are signalled only after the traps. | Killing the bystander in the trap. |

No fix was tried. Each needs more machinery in the tracer or another order of signals, and the last two such changes brought new bugs.

The same tester found that the tracer's tests failed where a seccomp filter refused ptrace or watchpoints, since they read only Yama's
setting. They now try both first, and are skipped without what they need.

Tests: the last four in `tests/agent/shim/test_trap_watch.py`, which are expected to fail.
