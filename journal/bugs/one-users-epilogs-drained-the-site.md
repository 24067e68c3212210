# One user's failed epilogs could drain the site

**How it showed.** A review of the limit on failed prologs found that epilogs had none. A user who can make the site's epilog fail drained each server that their jobs ran on.

**The cause.** An agent named the job only for a failed prolog, so nothing counted the others.

**The fix.** It names the job for either. One user's epilogs may keep 5% of the servers drained, and at least 3. A further failure drains nothing, and holds that user's waiting jobs for an operator.

Rounds are not counted as they are for prologs. A job that starts elsewhere clears its failed prolog, but nothing clears a failed epilog, so a busy user would be held for three bad servers in a day.

**Its cost.** Beyond the limit, a server whose epilog failed stays in service. Its health check still runs.

**The tests.** The first two of `tests/scheduler/core/test_harmless_epilogs.py`.
