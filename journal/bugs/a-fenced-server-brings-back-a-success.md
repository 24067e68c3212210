# After a restore, a fenced server brought back the success of a job that was running again

An independent test of the operator's tools found it. The first attempt ended while its server was cut off. That was fenced, and booted only after the
restore, so its agent told of the success as news.

A fence needs the machine to be off, and its launch table then changes. So an end that was never acknowledged now counts as lost if that table is not
the backup's, and the job may run again. It is then held. To look for its later attempt would not do, since that server may report last.

`tests/scheduler/core/test_restored_ends.py`: `test_an_end_that_nobody_heard_before_a_reboot_may_not_be_the_last`.
