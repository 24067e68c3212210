# A paused script publishes as its cut ends

An independent test of the last fixes found this, 3 times of 3, and it is open. A batch script runs `train; publish`, its agent is paused,
its management network is cut, and the job is cancelled. The shim pauses the script. If the network and the agent then return together, the
script goes on 0.3 s later. If the network returns 7 s earlier, it does not.

The cause was not traced. `CutOff` in `agent/shim/reach.py` may end before the order to stop has come, by a neighbour's answer or by the
agent's date of contact. A script that has had its `--signal` is not paused at all, since it may have to save.

No test has these two scenes. The expected failure in `tests/end_to_end/test_peers.py` shows the same result with a paused shim.
