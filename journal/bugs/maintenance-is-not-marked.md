# Servers under maintenance were listed as merely up

**How it showed.** Neither the dashboard nor `hocket servers` marked them. An independent test of the dashboard in Chromium found it.

**The cause.** The list of servers did not look at the calendar.

**The fix.** Each server's answer names the maintenance that has begun on it. Both lists show that, and "Out of service" includes such servers. It is a new field and no new state, since older clients refuse a state that they do not know.

**The test.** `test_servers_under_maintenance_are_marked` in `tests/web/test_freshness.py`.
