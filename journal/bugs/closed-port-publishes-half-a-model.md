# A closed port was taken for the end of a task, and a script published half a model

**How it showed.** One agent of two was paused, and the job was cancelled. If that server's shim had been killed, or a firewall rejected port 29937,
the other server warned its trainer at once. Both trainers saved and left, and the late server's script went on. An independent tester of the shims found it.

**The cause.** A refused connection counted as proof that the task was gone.

**The fix.** It counts as silence. A shim whose task has ended says so to the others, before it records its exit, so a server that has finished is
not waited for even with no scheduler. Any that miss this take the scheduler's word. Believing only a peer that had once answered was
considered, but mends neither a killed shim nor a rule that comes later.

**The cost.** Each task of a job of several servers calls the others at its end. That delays its exit by about 0.4 s on a loaded machine, or by 3 s if one of
them cannot be reached. After a shim is killed, the other servers' warning comes a second later. If an agent is late as well, wrapped trainers get none.
The word `gone` is new.

**A script that only the silent server has,** as by `if [ $NODE_RANK = 0 ]`, could still go on, since a bare trainer elsewhere was warned after 5 s.
Treating every trainer as wrapped was tried, but then no trainer at all is warned when one server loses power. Now that script is
[guarded](shutdown-publishes-half-a-model.md), and its shim tells the others of it beforehand. If it cannot vouch for it, their bare trainers are not warned either.

**One case stays open:** that shim has been paused since before its trainer had a handler, and its agent is late too. It has then guarded and said nothing,
just like a server that lost power while its bare trainer was starting, whose peers must be warned.

**The tests,** in `tests/end_to_end/test_peers.py`: `test_a_killed_shim_is_not_taken_for_the_end_of_its_task`,
`test_a_port_that_a_firewall_rejects_is_not_taken_for_the_end_of_its_task`, `test_nor_is_it_with_no_agent_to_say_so`, `test_a_bare_trainer_lets_no_script_go_on_that_only_a_silent_server_has`,
and the expected failure `test_nor_if_that_shim_has_been_paused_since_before_its_trainer_began`.
