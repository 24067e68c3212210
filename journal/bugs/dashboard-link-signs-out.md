# A link that was cut off signed its reader out, with no word

**How it showed.** The page went back to "Sign in". An independent test of the dashboard in Chromium found it.

**The cause.** A link's token replaced the stored one unchecked, and no refusal of a token was shown.

**The fix.** The site is asked first. If it refuses, the page says so and keeps the old token. "Sign in" also says when a stored token has expired or was revoked.

**The test.** `test_a_link_that_is_cut_off_says_so_and_signs_nobody_out` and `test_whoever_is_signed_out_by_the_site_is_told_why` in `tests/web/test_freshness.py`.
