# The fix to `store recover` had no test

A review found that the fix in 5cccc75 could be taken out with no test failing. Separately, `hocket store recover`
just after two deaths was once refused with "the store has a leader".

Members pass on a dead member's last status for a few rounds, so the command could count it as present and give an
order that waited for it. That was mended, but untested. And a survivor tells of its leader until it has noticed the
deaths.

There is now a test of the first. For the second, `recover` and `vouch` believe in a leader only if a transaction
goes through, and otherwise wait up to 20 s for the members to notice.

`tests/store/test_peers.py`: `test_a_member_that_is_only_heard_of_after_its_death_is_absent`;
`tests/store/test_members.py`: `test_a_recovery_just_after_two_deaths_is_not_refused`.
