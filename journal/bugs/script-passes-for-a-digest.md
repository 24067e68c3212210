# A script of only `#` and 32 hexadecimal digits would be shown as lost

**How it showed.** An independent review found it by reading.

**The cause.** That is how a stored job names its script.

**The fix.** Such a script, which runs nothing, is refused. One that is already in the history is still shown as lost.

**The test.** `test_a_script_that_could_pass_for_the_name_of_another_is_refused` in `tests/scheduler/history/test_answers.py`.
