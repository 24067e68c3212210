# A requeue cut short the trap that asked for it (partly open)

**How it showed.** A trap called `scontrol requeue`, waited for the trainer and copied its checkpoint. The copy never ran. A comparison with Slurm found it.

**The cause.** That of [the trap on EXIT](begun-trap-gets-no-grace.md). But after a trap on a signal, the script would go on.

**The fix.** A second signal of the prelude sets a trap on DEBUG, which ends the script once BASH_COMMAND changes. That alone also ended the trap's subshells, where it changes at once, so they pause until the shim has looked. A `sleep` beyond the deadline is ended at once.

**Still open.** That signal interrupts a `wait` that is under way. Under `set -e`, bash has decided to exit before it runs any trap, so `set +e` in ours came too late. Without the signal, `trap 'wait' USR1; train & wait; publish` would publish.
A function `wait` that tries again would have to be in every script from its start. In a trial, traps that interrupted it got its arguments for `"$@"`, which breaks `sbatch $0 "$@"`. A stop is now declined during any such wait, so only a forced end meets this.

**The test.** `test_so_does_one_on_a_signal_and_its_script_does_not_go_on`, and `test_also_under_set_e`, which is expected to fail, in `tests/agent/shim/test_whole_traps.py`.
