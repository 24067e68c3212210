# `why` did not name the link that kept a job waiting

**How it showed.** A job needed two racks that could not reach each other. It was told only that the free accelerators were "in pieces that it cannot use". An independent test noted it as a lead.

**The cause.** Bad links were named only for running jobs.

**The fix.** A job of several servers that waits for a place is told which links are down, as it is of servers that take no jobs. That does not say that they are the cause.

**The test.** `tests/scheduler/api/test_links_in_reasons.py`.
