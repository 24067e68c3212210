# Operating a full site

**The question.** Does a site of 100,000 servers or more, under everyday load, lose a job, start one twice or answer wrongly in a restore, an upgrade from 0.5, a partition, or stops in bulk?

Nobody has tried those at that size. One machine of 32 cores cannot answer: the servers' agents alone fill it, so a missed deadline there says nothing, and [its replicas share one network and one disk](a-full-site-in-everyday-use.md).
