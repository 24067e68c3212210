# `hocket down` locked a named machine out of its site

**How it showed.** The same line was refused for good, and no other machine could take the replicas while the first was leased. An independent test of guests without Slurm found it.

**The cause.** Only the landlord's word could end an allocation, and a name had one life.

**The fix.** A lone named machine that was told to leave notes its own end, once its processes and its steward are gone. The holder of its lock does so too for a stay that lacks the note, as in a folder of 0.5. Its next stay is `NAME~2`, of which the landlord is asked as `NAME`.

**The test.** `test_a_named_machine_has_one_agent_which_leaves_last_and_may_come_back` in `tests/guest/test_joining.py`.
