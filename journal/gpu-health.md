# Which GPUs are unfit

**The problem.** `check-nvidia` passed a GPU that had not joined its fabric, was in MIG mode, or was under its power
brake. It was also off by default. It is now one table of fields and bad values, and always on. That makes a false
alarm costly, since it takes a sound server out.

**Evidence.** The fields come from 27 public reports in NVIDIA's k8s-test-infra and InfluxData's Telegraf, from a
GTX 1070 Ti to a GB300. Seven of NVIDIA's come from its mock driver. The table fails five: two in MIG mode, and three
with injected faults. It passes the other 22.

**A wrong guess.** "The PCIe link is narrower than its maximum" looked like a plain fault. Six of those 22 sound reports
have it: T4, A10G, L40S and P2000 cards at 8x of 16x, and an NVL72 tray at 2x. So it counts only on HGX boards, whose wiring is fixed.

| left out | why |
| --- | --- |
| software power cap, software thermal slowdown | usual under load, and mild |
| "Unknown Error" outside the temperature | one unreadable sensor does not stop CUDA |
| pending MIG mode | it takes effect at a reset, and the check then sees it |
| corrected errors, and errors before the last reset | the memory has been repaired |
| the fabric's `access_timeout_recovery` | NVIDIA's mock driver derives the health summary from it, and that is checked; we have seen no real report with it set |
| persistence mode, exclusive mode, ECC off | a site's choices |
| the list of processes | jobs choose those names, and must not be able to spoil the report |

An A100's fabric state reads N/A, so where there are NVSwitches and no such state, the check looks for the fabric manager's process.
