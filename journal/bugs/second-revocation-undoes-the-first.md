# A second revocation undid the first

**How it showed.** An operator revoked from her own folder, and copied the file as told. After the next restart the
user who had been revoked earlier was served again.

**The cause.** `hocket revoke` wrote a whole list from any folder, and replicas kept earlier ones only in memory.

**The fix.** It runs only in the folder that issues credentials, under a lock, and syncs its file. The log keeps every
revocation, and a later list only adds to it.

**The test.** `test_only_the_folder_with_the_whole_list_can_revoke` and
`test_a_later_list_takes_nothing_from_an_earlier_one`, in `tests/scheduler/test_revocations.py`.
