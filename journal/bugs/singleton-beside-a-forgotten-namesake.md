# After a restore, a singleton ran beside a namesake that the backup lacked

**How it showed.** Two trainings of one name wrote one checkpoint. An independent test of the running system found it.

**The cause.** Namesakes were sought only among the jobs of the state.

**The fix.** A new singleton is held like a job whose key is in doubt, while a server is unheard or a forgotten job of its user
runs. Refusing it would break a chain of scripts that submit their successors.

**The test.** The last test of `tests/scheduler/core/test_singletons.py`.
