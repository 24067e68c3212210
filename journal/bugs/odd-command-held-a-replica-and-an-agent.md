# An odd command held a replica's thread, and an agent's

**How it showed.** A command of 120 KB repeated `conda run`. A request for its log deposed the leader, and its start made its server silent. An independent test of rights found both.

**The cause.** A pattern in `model/launchers.py` took quadratic time, and was run for many words.

**The fix.** That search is linear now. So are four more, which reading and a fuzzer found:

| text | reader |
| --- | --- |
| `mpirun-` repeated in a variable's value | replicas and agents, in `launchers.py` |
| a thousand options before `deepspeed` | agents, in `wrappers.py` |
| `--nnodes=$a-$a-...` in a script of 1 MiB | agents, in `other_jobs.py` |
| `gloo` repeated in a rank's last output | shims, in `unread_output.py` |

The fuzzer missed the third, which reading found. So it is no proof that none is left.

Parsing only in the client was not chosen. The API promises that `process_per="auto"` finds a launcher for any caller, and an agent inserts options into a launcher's command.

**The cost.** A count of nodes of over 256 letters is taken as unknown, so that job keeps the real 29500.

**The tests.** `tests/agent/test_odd_texts.py` has the known texts and a seeded fuzzer. It allows 5 s of a thread's own CPU time. `python -m tests.agent.odd_texts SEED COUNT` tries fresh seeds.
