# A dead fabric manager passed the health check

**How it showed.** An independent test against outside sources, on made-up H100s.

**The cause.** The manager was looked for only if no GPU had joined the fabric, but that state outlasts it.

**The fix.** It is looked for wherever the server has NVSwitches of its own. No real GPU was tried.

**The test.** `test_gpus_that_once_joined_the_fabric_still_need_its_manager` in `tests/agent/checks/test_nvidia.py`.
