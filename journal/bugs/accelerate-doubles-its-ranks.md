# Accelerate with one machine doubled a job's ranks

**How it showed.** `accelerate launch --num_machines 1` on two servers ran 32 ranks for 16 accelerators. An independent test of the clients found it.

**The cause.** Hocket gave it the total for two machines, and it took that as each server's.

**The fix.** The total is for the number of machines that its own options name. The first try ended those at `./config.yaml`.
In a script it still takes `num_processes` for each server, and the manual now says so. A shell function could add the options, but would override a number that is right today.

**The test.** `tests/agent/executor/test_launcher_options.py`, where that of a script is expected to fail.
