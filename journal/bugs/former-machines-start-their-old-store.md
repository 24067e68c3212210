# Former machines can start their old store

This known issue stays open. A review suggested that `hocket store stop` mark the disk as having left, since the machines are alive during
the runbook's move.

That command cannot know. The runbook runs it, with the same arguments and on the same files, for an upgrade, for a larger quota, and on the
machines that stay in a move. After those, all members must start from their disks with nobody's word. A machine that leaves learns of that
only from its operator, and step 4 is that word: it deletes the site folder and moves the data away. An option would be the same step under
another name, and as easy to forget.

The mark was then tried, with three real members. One that was stopped rejoined. But when all were stopped and started, as in the runbook's upgrade,
the store waited for a restore, with three sound disks. Without the mark it started. Heeding the mark only under the same release would still
stop a site whose move or upgrade was given up. So it was undone.

`test_so_does_one_that_has_kept_its_site_folder` in `tests/store/test_moving.py` is the expected failure.
