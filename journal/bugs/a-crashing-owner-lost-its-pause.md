# An owner that kept crashing evicted again at once

**How it showed.** An expected failure passed: an owner that should have waited out its pause was running. It had evicted the borrower a third time.

**Cause.** A job with a latest start has no pause, and a start carries the latest start that the planner has just given. The validator had worked out the pause before it stored that.
Sets split the validator's check from its start (4d946535), and so the pause was worked out afterwards. No test that had to pass covered this order.

**Mend.** The pause is judged by the jobs as they were before the decision. A second reading found that sets need one pause for all their parts: one had evicted 64 times in 15 minutes.
