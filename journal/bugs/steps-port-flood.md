# Strangers at the steps' port kept `srun` from starting

A job on another server connected in a loop to the steps' port of a job of two servers, and sent nothing. That job's
steps did not start meanwhile.

Every connection got a thread and one of 32 places for handshakes, of which the oldest was dropped. So strangers ended
the job's own handshakes.

A caller's TLS greeting must now ask for a server name that is a hash of the attempt's key. The accepting thread looks
for it in the first bytes, and turns all others away with an alert. The kernel holds back silent callers. Of those that
get through, 128 may wait, and the address that has most loses its oldest. An earlier release's library asks
for no name, so 50 greetings a second get through without it, to 32 places of their own. The name is sent in the clear, so it does not
stop somebody who can watch the job's traffic, and no port can stand a flood that fills its link or outruns one core.

`tests/agent/shim/test_step_port.py`: `test_strangers_can_end_no_handshake_of_the_job_s_and_get_no_thread`,
`test_only_so_many_greetings_without_the_name_get_through` and
`test_silent_strangers_push_out_only_each_other`.

**Since then.** Every greeting needs the name, and the second test is `test_no_greeting_without_the_name_gets_through`.
