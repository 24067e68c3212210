# The rehearsal of a retry never ended

**Found by** an independent test of `--after-save`, with `until cp ...; do sleep 1; done`.

**Cause.** In one of the two rehearsals every tool fails. So the loop ran, and filled memory with its words, for a quarter of the time that was left to copy.

**Fix.** A command with `while`, `until` or `((` is not rehearsed, so nothing is known of its paths, as was the outcome before. Functions nest only ten deep.

**Cost.** None.

**Tests.** Three cases of `test_of_anything_else_nothing_is_known_and_no_part_is_run`.
