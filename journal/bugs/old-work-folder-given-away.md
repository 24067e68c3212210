# A new site's job was given an old job's working folder

After a server had joined a new site, a job 1 with no working folder started among the files of the old site's job 1,
which was another user's.

The folder is named for the job's number and attempt. The agent took one that was already there, and gave it to the new
job's account.

Before a task starts, a folder of its name that has anything in it is renamed to `JOB.ATTEMPT-earlier-` and some digits,
and stays its owner's. If an old disk comes back after that, the job fails rather than take another account's files. It
costs nothing. The script's second half, the logs, [has its own page](log-of-an-earlier-site.md).

`tests/agent/test_inheritance.py`: `test_an_earlier_site_s_working_folder_is_set_aside` and
`test_another_account_s_files_are_never_handed_over`.
