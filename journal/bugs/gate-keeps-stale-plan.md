# A gate kept a stale plan that cost 45%

A job took turns at 335 ms. With the scheduler away its loop fell to 100 ms, and its gate went on holding it
for the rest of every period.

The gate allowed the greater of what the plan's loop allows and what it had measured. So its own loops could
only excuse a plan.

The plan's loop is bounded by what the gate has seen. When the job's loops less their holds fall, what it
measured running free is lowered by as much, and once the plan no longer fits, it measures afresh. A host that
waits for a slower one cannot see that one recover, so the hosts measure again together: every 128 turns if
they are held for over an eighth of the period, or are 4.5% faster than the plan says, or 5% faster than a period
that was taken on trust. Others do so every 2,048, as before. A review found the last case, which cost 7%. It
also found that a host much faster than its job's others ran free nearly always: its first timed loop included a
wait for a host one turn behind, and the next seemed to be a fall. Such a first loop is no longer counted.
The cost is the free loops. In `bench/run drift` steady pairs lose 1.45% as before, and the worst change is from
8.7% to 9.0%, at a jitter of 8% (one run each, of fixed seeds).

`tests/gate/test_budget.py`: `test_a_plan_is_set_aside_once_the_loop_gets_shorter`,
`test_so_is_one_that_was_made_for_a_slow_host_that_has_recovered`,
`test_a_plan_on_trust_is_set_aside_when_a_slightly_slow_host_recovers` and `test_by_fast_hosts_too`.
