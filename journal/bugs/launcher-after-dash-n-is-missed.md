# A launcher after a wrapper's switch was missed

**How it showed.** `uv run --extra gpu -n torchrun`, `uv run --no-editable torchrun train` and `conda run -n create torchrun` got a process for each accelerator,
unlike in 0.3. Independent tests found them.

**The cause.** `-n` always took a name, few switches were listed, and `create` always ended the search.

**The fix.** `model/wrappers.py` lists each wrapper's switches, and reads its words from the left, so that it knows whose option each is.
The first try was a pattern for uv's `-n`, which any earlier option with a value defeated. The name of an environment ends nothing.

37,640 generated lines combined about 110 wrappers with launchers and plain programs, directly and through variables. They were chosen to be hard.

| | missed | imagined | wrong where 0.3 was right |
| --- | --- | --- | --- |
| 0.3 | 930 | 9,619 | |
| before the table | 3,022 | 3,243 | 2,471 |
| with it | 625 | 2,755 | 164 |

Searching on after `numactl -m 0` was tried too. It imagined a launcher in 407 more lines, and was undone.

**Still open.** A launcher of a program with no suffix is missed after a switch of an unknown wrapper, or in a variable behind an unknown command.
Under 0.3 every such word was a launcher. That was worse: it left accelerators idle in a job that succeeded, while a torchrun that is missed exits at once and says why.

**The tests.** `tests/client/test_launcher_after_values.py`, whose last is expected to fail.
