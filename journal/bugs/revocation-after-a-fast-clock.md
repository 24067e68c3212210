# A revocation missed credentials from a fast clock

**How it showed.** Credentials were issued while the clock was ten minutes ahead, and revoked once it was right. They went on
working. An independent tester of the operator's tools found it.

**The cause.** A revocation voided what was dated up to now.

**The fix.** It voids up to the date of the last credentials that were issued, if that is later. New credentials are always dated
after those that they replace.

**The test.** `test_a_revocation_voids_what_was_issued_by_a_fast_clock` in `tests/cli/test_site_commands.py`.
