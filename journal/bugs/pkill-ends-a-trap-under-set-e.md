# `set -e` ended a trap too soon, or not at all

**How it showed.** Under `set -e`, a trap that began with `pkill -P $$`, `scancel -s` or `srun` kept no checkpoint, where 0.3 did. And beside any
background job, `cp ...; rm ...` went on after its copy had failed. Independent tests of stops found both.

**The cause.** Traps run after the save, when such commands must fail. The shim guessed from the task's processes whether a trap would use one,
and switched `set -e` and the trap on `ERR` on or off for all of it.

**The fix.** They stay on, and pass over only those commands. A script that tests one still gets its true status, so `wait $! && publish` and
`while pkill ...` work. Bash itself says which it is, since it ignores `set -e` in a command that is tested.

**What failed.** The shim had given its word by a second signal, which a bash in `wait` loses. It now leaves a file.
If the trainer's end has begun the trap on `ERR`, bash will not run that again, so then only a copying tool's failure reaches it.

**Since then.** Any other command that needs the trainer alive, as `/bin/kill` or a read of /proc does, still ended the trap, where 0.3 went on. And `cp ...; rm ...` went on
beside a daemon, as did `srun cp ...; rm ...` after the refusal. [Errors in last traps](../errors-in-last-traps.md) has the cures, and what is left.

**The tests.** `test_it_keeps_the_checkpoint` and `test_it_stops_at_an_error_if_its_script_would` in `tests/agent/shim/test_traps_as_in_bash.py`.
