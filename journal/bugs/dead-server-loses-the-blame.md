# A job that lost a server blamed only a healthy one

**How it showed.** In a gang of three or more, one server died, and the reason became that of a peer's crash. An independent
tester of [that fix](restarting-agent-blames-another.md) found it, before any release.

**The cause.** An earlier crash replaced the whole reason, while the dead server was still silent.

**The fix.** The silence stays in the reason until every server has been heard.

**The test.** `test_a_dead_server_keeps_the_blame_whichever_of_its_peers_crashed_first` in
`tests/scheduler/core/test_order_of_exits.py`.
