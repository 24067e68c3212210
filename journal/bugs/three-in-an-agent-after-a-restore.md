# Three bugs in an agent after a restore

An independent test of the operator's tools found these. `tests/agent/core/test_after_a_restore.py` shows each.

| how it showed | cause | fix |
| --- | --- | --- |
| Every server behind a relay stayed silent, for about as long as the backup was old. | A relay announces the new epoch first. The agent kept its old position under that epoch, and so rejected every order as older. | A new epoch resets the position. No order of a later epoch can be older than one of an earlier. |
| A job was shown as succeeded while its second attempt ran. | Its first had ended well behind a cut, and was taken for lost. The agent remembered that success, and the restored log believed it. | An agent remembers an end only if the log listed the task as it registered, or has listed or spared it since. |
| A job started on a GPU that a forgotten job had just broken. | An orphan was forgotten as it ended, before the health check that follows it. | It stays listed until that check has ended, so the server takes no job. |

The second fix at first forgot a success that the registration itself reported, and an independent test had a sound gang fail by that.
It still has a cost. If an agent restarts between reporting a success and hearing that it is recorded, a later restore counts that task as lost.
