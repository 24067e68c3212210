# `set -e` ended a trap too soon, or not at all

**How it showed.** Under `set -e`, a trap that began with `pkill -P $$`, `scancel -s` or `srun` kept no checkpoint, where 0.3 did. And beside any
background job, `cp ...; rm ...` went on after its copy had failed. Independent tests of stops found both.

**The cause.** Traps run after the save, when such commands must fail. The shim guessed from the task's processes whether a trap would use one,
and switched `set -e` and the trap on `ERR` on or off for all of it.

**The fix.** They stay on, and pass over only those commands. A script that tests one still gets its true status, so `wait $! && publish` and
`while pkill ...` work. Bash itself says which it is, since it ignores `set -e` in a command that is tested.

**What failed.** The shim had given its word by a second signal, which a bash in `wait` loses. It now leaves a file.
If the trainer's end has begun the trap on `ERR`, bash will not run that again, so then only a copying tool's failure reaches it.

**The cost.** Any other command that needs the trainer alive, as `/bin/kill` or a read of /proc does, ends the trap under `set -e`. 0.3 went on.

**Still open, as in 0.3.** Beside a daemon or a service the guards stay off, since no list can name every `redis-cli shutdown`. The error is shown.
And in the trap on the signal, `srun cp ...; rm ...` goes on after the refusal. It cannot be told from `srun pkill ...; cp ...`.

**The tests.** `test_it_keeps_the_checkpoint` and `test_it_stops_at_an_error_if_its_script_would` in `tests/agent/shim/test_traps_as_in_bash.py`.
