# Servers disagreed whether to copy

**Found by** an independent test of `--after-save`. One rank crashed and its server copied. Another rank had a handler and awaited its peer, and its server did not. The shared shards were of two steps.

**Cause.** A server with no process left ended alone, before any other had announced itself. And a handler that stayed counted as a failed save, though it had begun none.

**Fix.** A server that would copy ends the job together with the others. It waits a little past its own time for their records, and tells them if it gives up. For the second cause see [the monitor](a-monitor-counted-as-a-failed-save.md).

**Cost.** If a handler stays for the whole grace, every server has only a second for its copy.

**Test.** `test_a_server_that_crashed_copies_only_if_the_one_that_waits_for_it_does`.
