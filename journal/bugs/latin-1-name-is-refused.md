# A name in Latin-1 is refused

**How it showed.** Under Latin-1, `hocket submit --name café` ended in a codec's error, where 0.3 took it. An independent test of the fixes found it.

**The cause.** Since the fix in `other-locale-garbles-arguments.md`, all arguments are read as UTF-8.

**Still open.** The refusal now shows the text and says what to do. A cure would have to know of each option whether it is text or a path, and a name is
both when `%x` names a file. The fix stays, since the old bug was worse: a job wrote to the wrong file.

**The tests.** `test_a_byte_that_is_not_utf_8_is_shown_in_its_refusal` in `tests/slurm/test_submitting.py`. The next one there is expected to fail.
