# A shell that read the trainer's output published half a model

A review stopped `train | (cat; publish)`. The trainer saved and left, `cat` came to the end of its input, and the subshell
published. So did `train > >(cat; publish)`, and a subshell in the background that waited for the trainer's process to vanish.

Only the shells above a trainer were held. These are beside it or below it.

Holding them too would block a trainer behind `| while read line`. So the shim keeps their input open until all of it has been
read, and pauses them before it lets that end (`agent/shim/readers.py`). A plain subshell in the background is now signalled
just before its script, unless the script has a trap, which might wait for it. It costs such a stop three more looks of 100 ms.
A program that is no shell still sees the end of its input, and one that watches for something else, such as a file, is not held.

Tests: `test_a_shell_that_reads_the_trainers_output_gets_all_of_it_and_does_not_go_on` and
`test_no_wrapper_goes_on_and_none_spoils_the_save` in `tests/agent/shim/test_wrappers.py`.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_a_shell_that_reads_the_trainers_output_gets_all_of_it_and_does_not_go_on`.
