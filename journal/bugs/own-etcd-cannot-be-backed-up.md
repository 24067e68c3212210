# A site's own etcd could not be backed up, if it began from one of our backups

**How it showed.** `hocket store backup` said "its time of the last restore is wrong". It was suspected from the code, and a test showed it.

**The cause.** Our seeds have a mark that repeats that time. A restore by hand changes only the time, so the check of the backup took the mark for damage.

**The fix.** On a site's own etcd, the command first deletes a mark that disagrees. Nothing else reads it there, and the backup can then be restored anywhere.

**The test.** `test_a_site_s_own_etcd_is_backed_up_though_it_began_as_one_of_ours` in `tests/store/test_restoring.py`.
