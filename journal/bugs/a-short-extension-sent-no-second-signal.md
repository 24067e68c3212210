# A short extension sent no second `--signal`

**Found by** an independent test of the core.

**Cause.** The shim forgot its notice only once the end was further away than the signal's lead.

**Fix.** Any longer limit clears it. If the new end is within the lead, the signal comes at once.

**Test.** `tests/agent/shim/test_notice_after_an_extension.py`.
