# One slow answer froze the dashboard for a minute

**How it showed.** After its replica was paused for 6 s, a page neither refreshed nor noticed the replica's death for 55 s. An independent test of the dashboard in Chromium found it.

**The cause.** To spare the replica costly searches, a page rested for ten times its last load, and asked nothing meanwhile.

**The fix.** The rest goes by the quicker of the last two loads. A resting page still asks every two seconds whether its replica answers, and gives its age once that is over 10 s. So a costly search is now made twice before its first rest.

**The test.** `test_one_slow_answer_does_not_delay_the_next_refresh` and `test_a_page_that_is_always_slow_gives_its_age_and_notices_silence` in `tests/web/test_freshness.py`.
