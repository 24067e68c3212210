# A finished batch script hung for a server that only waited for steps

A script's last step ran on its first server alone, and the other lost power. The step's wrapper stayed stopped, and after the fence the job ran again.
An independent tester of the guard found it.

The guard awaited for good every shim that it had reached, though one with no trainer cannot have made another's trainer leave.

Now, in a job whose command runs once, a server other than the script's is awaited for good only if it has told of a trainer, and not yet that it is idle again.
That is the new key `is_idle` of the word "guard". Otherwise it is awaited for 5 s.

**The cost.** One more word after each step that had a trainer. If a server is shut down without the jobs' unit before its shim has told of a new trainer,
and that shim then stays silent for 5 s, a wrapper elsewhere goes on. A server that is lost within a second or so of its trainer's end is still awaited.

Tests, in `tests/end_to_end/test_guard_limits.py`: `test_a_silent_server_that_only_waits_for_steps_holds_up_no_script` and the one after it.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_guard_limits.py`.
