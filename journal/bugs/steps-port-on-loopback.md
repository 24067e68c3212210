# srun could not reach other servers under Debian's /etc/hosts

**How it showed.** Every batch script of several servers failed after two minutes, with "Connection refused".

**The cause.** The shim listened at the first address that the server's own name has on that server. Debian and Ubuntu
make that 127.0.1.1, while other servers connect to what DNS says.

**The fix.** A server that is known by a name listens on every address, of both families. One that is known by an
address still listens there alone. So the port is open on more interfaces than before; it still needs the attempt's key.

**The test.** `tests/agent/shim/test_step_port.py::test_a_server_s_name_may_mean_another_address_to_its_peers`.
