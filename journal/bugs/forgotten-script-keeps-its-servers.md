# A script that a restore forgot kept its other servers for ever

**How it showed.** The script ended, but its other servers took no job again, and no command freed them. An independent tester of
the operator's tools found it.

**The cause.** The shims there only serve steps, and are ended by the scheduler, which spared them as orphans.

**The fix.** An agent says if its task only follows another server's (`Meeting.follows`, which is new). Such a task is spared only
while that server is unheard, or still has the job. Tasks that an earlier release started do not say so.

**The test.** `test_a_forgotten_script_frees_its_other_servers` in `tests/scheduler/core/test_restores.py`.
