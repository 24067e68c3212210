# Piped input with no final newline never ends in a terminal

**How it showed.** `printf abc | hocket exec 12 --terminal -- cat` waited for ever. An independent tester of the clients found it.

**The cause.** At the end of its input the client sends one Ctrl-D. Within a line, a terminal takes that only for the end of the line.

**Open.** `_send_input` should send a second one if the last byte was no newline, which is a few lines. It was found after the code was frozen for the release.

**The test.** `tests/end_to_end/test_steps.py`: `test_piped_input_ends_in_a_terminal_though_its_last_line_does_not` is expected to fail.
