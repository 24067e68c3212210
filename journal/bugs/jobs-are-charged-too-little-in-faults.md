# Jobs are charged too little in faults (open)

**Found by** the outside check, with seed 940301 at 8d91d0eb, in four jobs. One used over 99 accelerator-seconds and was charged 90, and one over 12 and was charged 8.

**The cause** was not traced. Suspect [the fix that leaves outages out of usage](outage-is-charged-to-an-ended-job.md): no run of this pass or the last showed it before that.

It has no test, and no fix was tried.
