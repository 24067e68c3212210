# `hocket exec` took options from the job's command

**How it showed.** `hocket exec 1 df -h` printed our help and exited with 0. `grep -e word` and `git log -- file` lost
words in silence.

**The cause.** Its options may come after the job's number, so they were looked for in the whole line.

**The fix.** Once the command has begun, a word with a leading dash is refused unless `--` came first. So an option of
ours can no longer follow the command.

**The test.** Three cases of `tests/cli/test_mistakes.py::test_a_mistake_gets_one_line`.
