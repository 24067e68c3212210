# Each RDMA driver's counter

**The problem.** Only InfiniBand's `port_xmit_data` was read. EFA and irdma have no such file, and i40iw's reads
`N/A (no PMA)`. Their jobs had no measured loop, and nothing said so. The names come from the drivers' sources and
from reports against Prometheus's node exporter. No real card was at hand.

| option | verdict |
| --- | --- |
| choose by the card's name | udev renames cards, as in `rdmap16s27` |
| add up every counter of bytes | EFA has a total and its parts, and a card may have the standard counter too |
| the first file of a table that can be read | chosen, with the drivers' own before the standard one |

A standard counter of 32 bits stops at its highest value, after 17 GB, so that value counts as unreadable. A port with
no readable counter is named in the agent's log for each job, and by `hocket doctor` as of the agent's start.
