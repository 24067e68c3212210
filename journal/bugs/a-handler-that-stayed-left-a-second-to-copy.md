# A handler that stayed left a second to copy

**Found by** a review of the rule for failed saves. A rank that awaited a crashed peer used the whole grace, and a plain `cp` was then cut short.

**Cause.** Only a trainer with the library gave up the last third of its time.

**Fix.** After two thirds of the time, handlers that have not touched the command's paths are ended, and the rest goes to the command. More time past the grace was not chosen, since an owner waits for a borrower.

**Cost.** Under `--after-save`, a handler that would begin its save in the last third no longer does.

**Tests.** `test_a_handler_that_stays_and_saves_nothing_leaves_time_for_the_copy`, on a made-up deadline. It was also run once on real processes, with a grace of 9 s and a copy of 1.3 s.
