# The fault run starved its own relays

**How it showed.** `bench/run faults --seed 74001`, alone on 32 cores, had 44 violations. Six of its 17 clusters gave up in their first
schedule, most with many servers still silent a minute after the healing. An earlier run, at 4c3e1ae, had [failed in the same way](agents-keep-a-slow-site-down.md).
We found the cause.

**The cause.** With `sched_autogroup_enabled`, Linux shares the processors equally between sessions. Every node, shim and job has a session of its
own, and some 240 were ready to run. All the rigs were in the one session of `bench/run`. Together they need two cores, and their share was an
eighth of one. Every agent reaches the replicas through its rig's relay, so the rigs cut their own clusters off, with no record of a fault.
The fixes are not the cause: one cluster takes about 4.5 cores here, both at 4c3e1ae and now.

**The fix.** Each rig has a session of its own. No limit, schedule, seed or load has changed, and a rig that is not starved offers more of its load.

**The test.** The fault run itself. With the same seed no cluster then gave up in its first schedule, but [it still failed](../checking-the-fixes-a-third-time.md#our-own-runs), for want of cores.
