# deepspeed's port was put among another program's arguments

**How it showed.** `timeout 1h make deepspeed SCRIPT=t.py` failed on an unknown `--master_port`. An independent test of this round's fixes found it. No release had it.

**The cause.** [The fix of that port](deepspeed-meets-at-a-fixed-port.md) looked only at the word before `deepspeed`, and behind a wrapper the search for launchers reads past the real program.

**The fix.** The option is added only if every earlier word is a wrapper or a wrapper's own. In doubt the command is left alone.

**The test.** `test_a_command_that_may_only_name_deepspeed_is_unchanged` in `tests/agent/executor/test_launcher_options.py`.
