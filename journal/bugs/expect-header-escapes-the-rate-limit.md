# An `Expect` header escaped the rate limit

Strangers who added `Expect: x` to their requests took up to 92% of the leader's thread. With a byte that is
not ASCII in it, each also put a traceback into the log.

aiohttp answers that header before any middleware runs, and the rate limit is one.

The header is taken off each request before aiohttp routes it. `100-continue` is answered within the limit,
when the body is about to be read. Any other expectation is ignored, where it used to get status 417.

`tests/scheduler/api/test_floods.py::test_an_expect_header_passes_the_same_limit`.
