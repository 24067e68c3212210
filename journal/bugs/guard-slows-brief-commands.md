# The guard made a script wait after every gzip

A loop of 40 runs of `gzip` in a job of two servers took 3 to 12 times as long, and 5 s a run at a blocked port. An independent tester of the guard found it.

Any program with a handler for SIGTERM counts as a trainer, and each exit of one took the word of every other shim.

Now a program that has left within 10 s of its start is guarded again only once it has run for 10 s. Python programs are told apart by their scripts.
A first run is still guarded at once, since a shutdown may strike a trainer at any age.

**The cost.** Each such program still costs one wait. A trainer that is run again after a brief first run has no guard for 10 s, and its shim does not vouch meanwhile.

Test: `test_a_loop_of_brief_commands_waits_only_after_the_first` in `tests/end_to_end/test_guard.py`.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_guard.py`.
