# Who may raise a priority

At first any user could submit at any priority. A higher priority always goes first, so anyone could
jump the whole queue, and the only remedy was to cancel their jobs.

Slurm lets an ordinary user lower a job's priority and not raise it. We do the same: the limit is 0,
an operator raises it for a tenant with `hocket priority-limit`, and operators have no limit.

- **By tenant, not by user.** Quotas are by tenant, and `hocket members` already says who is in one.
  A second table by user would need a rule for when the two disagree. One user can be given a tenant
  of their own.
- **Refused, not trimmed.** A job that quietly ran at another priority than was asked would be a
  wrong answer. It would also no longer equal its own retry.
- **Judged in the log,** after the key is looked up. A retry of an acknowledged submission is
  acknowledged again, even if the limit has been lowered since. Checking in the API would have
  refused it, and told a user that a job which exists does not.
- **The command says whether it is limited,** since the log does not know who is an operator. A
  command without that word is not limited. So an older log or backup applies as it did, and loses
  no acknowledged job.

A tenant without members is open to anyone, and so is its limit. The answer to the command says so.
