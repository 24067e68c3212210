# A restore still let in a server's old machine, if that had ever worked

**How it showed.** A server's credentials were moved to a spare machine. The old one came back and was turned away, until a restore.
Then the spare's running job was declared lost. An independent tester of [the earlier fix](restore-lets-a-second-machine-in.md)
found it.

**The cause.** Any task that the agent told of counted as proof. But its disk keeps those that it died with, and the last gangs' tasks
that ended well, however long ago.

**The fix.** It must run a task, or know one that the backup has there. So an idle server whose address has changed since the backup
needs a fence, whatever it ran before.

**The test.** `test_what_a_machine_once_ran_does_not_let_it_in_after_a_restore` and the next, in `tests/scheduler/core/test_rivals.py`.
