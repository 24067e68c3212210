# Piped input with no final newline never ended in a terminal

**How it showed.** `printf abc | hocket exec 12 --terminal -- cat` waited for ever. An independent tester of the clients found it.

**The cause.** At the end of its input the client sent one Ctrl-D. Within a line, a terminal takes that only for the end of the
line.

**The fix.** It sends three there. A review showed that two were too few for a program that reads lines. One that edits its own lines, such as an interactive shell, gives
Ctrl-D another meaning there, and still needs the newline.

**The test.** `tests/end_to_end/test_steps.py`: `test_piped_input_ends_in_a_terminal_though_its_last_line_does_not`.
