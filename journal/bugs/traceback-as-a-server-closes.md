# A traceback as a replica's HTTP server closed

**How it showed.** An independent check found "Unhandled exception", with an `InvalidStateError` from aiohttp, in the log of a replica
during a restore.

**The cause.** A closing server waits a second for each request. If one ends in the very turn of the loop in which that wait is
cancelled, aiohttp sets the result of the cancelled future. The answer has been sent by then, and the connection is closed
as it would have been, so only the log is wrong. A supervisor's server can do the same.

**The fix.** The slip is aiohttp's, and remains. Nodes leave that one error, from that one function, out of their logs (`site/node_logs.py`).

**The test.** `tests/site/test_logs_of_a_closing_server.py` forces the order. The answer arrives, and the same error from a handler is still logged.
