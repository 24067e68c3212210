# A call that was given up left a traceback in a replica's log

**How it showed.** An independent tester of the store twice saw "Fatal error on SSL protocol" from a replica that had just started.

**The cause.** If a call is cancelled just as it connects, uvloop closes the socket a turn later without telling its TLS layer.
A process that stalls in between has the other side's answer by then, and writes the end of the handshake to the closed socket.
Nothing else is wrong: the transport says that it is closing, and the caller has given it up.

**The fix.** That one error is kept out of the logs of replicas and agents. The race is inside uvloop, and aiohttp's calls can
meet it too, so we could not remove it.

**The test.** `tests/site/test_node_logs.py` forces that order. Without the fix it gets the same traceback.
