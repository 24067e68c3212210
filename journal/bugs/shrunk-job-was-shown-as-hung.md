# A job that had shrunk to one server was shown as hung

**How it showed.** In an independent test of the leads, a resizable job with no gate trained on, and was stopped after ten minutes.

**The cause.** A restart was expected to loop again, though only traffic between servers had shown its loops.

**The fix.** The attempt records how its loops were seen. Those of a job with no gate are expected only where its traffic is measured.

**The test.** `test_a_restart_need_not_show_loops_where_they_cannot_be_seen` in `tests/agent/test_false_alarms.py`.
