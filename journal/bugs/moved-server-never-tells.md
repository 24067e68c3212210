# After a restore, a server that had been moved lost all that it had run

**How it showed.** Three jobs that had succeeded came back failed, held and unknown, and a release ran one again. An independent test of the operator's tools found it.

**The cause.** A move gives a server a new number. Its tickets named the old one, and were dropped. Adding it again also fenced the old number at once.

**The fix.** A server knows its former number, and may show that number's tickets. The old number is removed only once the new one has reported or been fenced, so its jobs wait that long.

**The test.** `test_a_server_that_was_moved_tells_what_it_ran_under_its_old_number` in `tests/scheduler/core/test_late_tickets.py`.
