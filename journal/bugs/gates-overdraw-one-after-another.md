# With clocks that disagree, a plan cost a job 6%

A test of the gate's budget found it.

**The cause.** Under a plan near the bound, some hosts went free by their own count while others still held. A free host charged nothing, so the hosts spent their overdrafts one after another, and took each other's holds for the cost of running free.

**The tries.** The most loops lost beyond 5% in 1,500, over six seeds, with 4% of padding. The promise allows ten.

| rule | eight clocks | two, 100 ms apart | four |
| --- | --- | --- | --- |
| as it was | 18.3 | 10.0 | 16.1 |
| a host that went free alone never excuses lost turns | 17.6 | 9.0 | 13.9 |
| the second free spell is the longest | 12.3 | 7.0 | 11.1 |
| **a host that goes free alone goes on charging its loops** | 6.6 | 6.3 | 7.8 |

**The fix** is the last, for plans that need no evidence. All hosts see the same loops, so they now overdraw together. No clocks are compared.

**What it cost.** A job that declines such a plan, and collides, can begin a free spell, and so return to its turns later.

**The test.** `test_hosts_whose_clocks_disagree_keep_to_the_budget`, in `tests/gate/test_budget.py`.
