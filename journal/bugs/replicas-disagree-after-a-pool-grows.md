# Replicas came to different states, and a job ran twice

**How it showed.** A replica was restarted, and a pool then grew under a long queue of jobs with spare slots. A job that had
succeeded stayed `queued` on that replica, and ran again once it led. An independent tester of the core found it.

**The cause.** [An earlier fix](spare-slots-outlast-the-repair.md) counted those jobs' slots again in the order of an index,
400 in each entry. A snapshot does not keep that order. So a placement was valid on some replicas, and not yet on others.

**The fix.** The jobs are sorted. Entries of format 3 are applied as they were. A site that has run that format with more than 400
such jobs queued should look for jobs that ran twice: replicas still do not compare their states.

**The test.** `tests/scheduler/core/test_twins.py`, which also applies random commands to a state and to its snapshot.
