# An operator's copy of a member's folder kept the store down

**How it showed.** After `cp -a member-000000001 member-000000001.bak`, the store did not come back from a power cut. An
independent tester of the store found it.

**The cause.** Any name that began with `member-` was taken for a member's.

**The fix.** Only those with just nine digits are.

**The test.** `test_an_operator_s_copy_is_neither_taken_for_the_member_nor_deleted` in `tests/store/test_running_damage.py`.
