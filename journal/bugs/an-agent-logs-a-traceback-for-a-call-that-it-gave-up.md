# An agent logged a traceback for a call that it had given up

**Found by** an independent test at 100,000 servers: "Future exception was never retrieved", for a `ConnectionResetError`.

**Cause.** uvloop goes on with the handshake of a call that is given up in the turn in which it connects. If a busy relay has hung up meanwhile, the error goes to a future that nobody awaits. That gave the same message on loopback. The one real case left no traceback to compare with.

**Fix.** The log leaves out that message if the error comes from uvloop's handshake, as it does the other slip of this kind. The connection was closed all along.

**Test.** `test_a_call_that_is_given_up_as_the_other_end_hangs_up_leaves_no_traceback`.
