# The fault run and the simulation could not see a charge that was too low

**How it showed.** A second reader of the tests found that late hours could be missing or doubled, that an outage was excused even if the task's record had come, and that the simulation took the length of an outage from the product.

**The cause.** Both checkers were loosened when charges became "only what is proven". And no schedule of the site that reads usage ever fenced a server.

**The fix.** In the fault run, only a job that is shown as charged "at least" has the excuse of a fence. Its user's late hours must cover the rest, if the server came back with its disk and took another job. They may not exceed what its fenced tasks can have used. The schedule `fenced-and-back` brings that about: in one run, five such tasks were charged under 1 s each, for lives of about 8 s, and their user had 39 s of late hours. The simulation measures outages itself, and bounds late hours at each command.

**What is left.** In about 100 seeds of the simulation no late hours were due, so only their upper bound is at work there. `generated/test_views.py` still takes corrections from the product.

**The test.** The hand-made histories in `tests/faults/test_sharing_checkers.py`.
