# A restore that was cut short lacked its history

An independent test of the operator's tools found it. The command's own process sent the history after the store had come back, so a dropped
connection left the site without it.

Before it gives the order, the command leaves the whole backup with its replica, which takes the history from there once the state is
restored, and deletes the copy. That costs the backup's size on one disk. If it is over a third of what is free, the command warns and goes
on as before, since a tight disk must not prevent a restore.

The first fix measured the free room before the data folder existed, and so kept no copy on a new machine. An independent test found that.

`tests/end_to_end/test_history_in_backups.py`.
