# Operating a full site

**The question.** Does a site of 100,000 servers or more, under everyday load, lose a job, start one twice or answer wrongly in a restore, an upgrade from 0.5, a partition, or stops in bulk?

Nobody has tried those at that size. One machine of 32 cores cannot answer: the servers' agents alone fill it, so a missed deadline there says nothing, and [its replicas share one network and one disk](a-full-site-in-everyday-use.md).

## The method

An independent test ran 56cc90b1, upgraded from 0.5, on 16 virtual machines with no added delay: three replicas of 8 cores, four machines of 6 for 12 relays, eight of 6 for agents, and one of 4 for users. It took 88 core-hours.
The 100,000 agents were real, with TLS. **Tasks were arithmetic, and agents' disks were a stand-in.** There was one pool, with no calendar, exclusions or requests for memory.
71,470 jobs ran, a third of the site was lent, and 200,000 jobs waited. Ten short jobs a second came meanwhile. **Each scene ran once.**

| scene, in order | figures |
| --- | --- |
| 0.5: fill, queue, backup | 235 s, 103 s, 34 s |
| upgrade, with all relays and agents restarted | No acknowledgement for 49 s and no start for 61 s. All servers were up 137 s after the replicas' start. Nothing was held. |
| owner of 16,000, leader killed in the eviction | It ran after 58 s. |
| refill of 32,000 tasks, leader killed | 107 s |
| 4,692 stoppable jobs requeued | All saved within 42 s. They came back at under 15 jobs a second. |
| 12,500 servers drained and moved, 64 requests at once | 26 s and 41 s. No stoppable job or borrower stayed. |
| the leader, 3 relays and 12,500 servers cut off for 60 s, during a start of 8,000 | A new leader in 2 s, and no gap in acknowledgements over 1.7 s. The start took 27 s. |
| all agents restarted | A listing of all jobs took 137 s meanwhile, and else about 30. |
| backup during a refill; then 20,000 short jobs and an owner of 16,000 | 34 s, 36 MB |
| restore | The store ran after 11 s. **The last server was heard after 18.4 minutes,** with the next row and the wide job's cancellation in between. That entry stopped each replica for 5 to 7 s (`adoption.advance`), and 883 servers fell silent. |
| seven cancellations of 70,000 held jobs, during the restore | At first two leaders were killed 2 s apart (a race in the test), and all exited with 75. **With no fault all seven exited with 75 again,** after 26 to 141 s; the test's log lacks the reason. Once all servers were heard they succeeded, in 2 to 56 s. |
| release | 100 by the command took 3.6 s. About 8,500 were released through the API in 28 s, and the rest were not awaited. |

## The answer

Of 197,544 acknowledged jobs none was lost, started twice or shared a slot, but for 91 that had never run and that the restore forgot, as the manual says. About 80,000 charges were right within 0.2 s.
The checker flagged two jobs, which the tester put down to the stand-ins. One was placed as the upgrade began, so that moment is untested.

The restore had three faults:

- It [heard only 160 servers a second](bugs/a-restore-heard-160-servers-a-second.md).
- [A forgotten wide job](bugs/a-forgotten-wide-job-slowed-a-restore.md) slowed that to 13.
- A forgotten job that was cancelled before all its servers were heard paid for tasks that had ended: 37,495 accelerator-hours for 30,204.

**No fix was run again at this size.** Nor were these tried: 131,072 servers, a partition of the replicas alone, a leader's death in a mass cancellation outside a restore, and fences or late keys in a restore.
