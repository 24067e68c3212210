# One wrong bit in a running member split a restored site in two

**How it showed.** A bit of `hocket-restored` was changed in one member's database. There were then two leaders, which gave the
same job numbers, and one half's jobs were lost. An independent tester of the store found it.

**The cause.** Every request is guarded on that value, and a replica that started believed the first member that it asked. That
member passed the guards that the others failed.

**The fix.** A client first compares the value with the generation's mark, which repeats it, and turns to another member if they
differ. Each supervisor does so every few seconds, and replaces its member. For the other value that guards a write, see
[the head](wrong-head-answers-from-the-past.md).

**The test.** `test_a_running_member_whose_time_of_the_last_restore_goes_wrong_is_not_believed` in
`tests/store/test_restoring.py`.
