# All jobs of a server shared one session keyring

One user's job stored a token in its session keyring. Another user's job read it later, along with the keys that root
had there.

A session keyring is handed down through fork, a change of account and exec, and whoever has it may read all its keys.
systemd gives the agent one, and every job got that.

The shim of a job that has an account of its own joins a new, empty keyring before it forks. The task's processes and
steps share that one. It costs nothing. Under `--single-user` a job keeps the agent's, which is its own user's.

`tests/agent/test_inheritance.py`: `test_each_task_has_a_session_keyring_of_its_own`.
