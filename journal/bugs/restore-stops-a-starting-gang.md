# A restore stops a starting gang, or a script, if no agent remembers one of its tasks

**The gang is mended, and the script is open.** It is what [an earlier fix](restore-kills-a-save.md) left, for a bug that an independent tester of the operator's tools found.

**How it shows.** The backup has a gang as `starting`, or a job of several servers whose command runs once. Since then one task has ended well, or left for a
save, while another still writes. If the first one's agent has forgotten that, the restore stops the job, and the other has only its grace period. An agent forgets
after 16 more such ends, or with its disk. The job then fails or is held, and never succeeds.

**What was tried.** We let those jobs go on, as a running gang does. Both cases were spared, and their twins broke. The agents' reports are the same in each pair:

| the missing task | needs | its twin | needs |
| --- | --- | --- | --- |
| of a starting gang ran, and ended well | the others left alone | it never began, as when the scheduler was lost just after the backup | a stop: the other shims wait for it for ever |
| of a script left for a save | the script left to save | its server was lost in mid-training | a stop: the script may go on to its next command |

An order to save would spare the second case, but would have its twin write over a sound checkpoint with a server missing.

**The fix for the gang.** We had thought that a shim must report whether its processes have begun. But the scheduler need not know. It orders no stop, and the agent tells the
shim to give up on its peers, as it does for a job that was forgotten whole. A shim whose processes have begun ignores that.

**The tests.** The last four in `tests/scheduler/core/test_restores.py`. That of the script is expected to fail.
