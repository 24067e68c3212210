# A job that ended early in an outage was charged for all of it

**How it showed.** A job ran for 4 s, while two of three replicas were paused for 40, and was charged for over 40. An independent test of the running system found it.

**The cause.** The uptime counts an outage that the next leader lived through, and an attempt was charged until its exit was heard.

**The fix.** A leader marks an entry that comes 10 s or more after the last. Usage goes by a time that leaves such gaps out, and agents' ages add what ran in them.
An agent that knows no age has its task charged for the whole gap.

**Also considered.** Taking the time off when the exit comes would let usage fall. Leaving outages out of the uptime itself would move latest starts, backoffs and silences.

**What it costs.** After such a gap every running job needs one report in the log, as after a cold start. That is why a shorter gap is still charged whole.
A job whose servers are all fenced before they report is not charged for the gap.

**The tests.** The three on paying for outages in `tests/scheduler/core/test_tenants_outages_and_restores.py`.
