# An operator's `scancel -u alice` cancelled the operator's jobs too

**How it showed.** It did if her Unix login was alice. An independent test of the clients found it.

**The cause.** The login's name stood both for the caller and for the user of that name.

**The fix.** To an operator it is that user, if the site has any job of theirs. Otherwise lists take it for the caller, and `scancel` asks
for `--me`.

**The test.** `test_an_operator_s_login_name_does_not_select_two_users` in `tests/slurm/test_changes.py`.
