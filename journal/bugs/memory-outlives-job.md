# Jobs kept memory after they had ended

Four jobs of 64 MiB each made a System V segment and ended. They still held 160 MiB, which nothing ever freed.

A task had a `/dev/shm` of its own, but used the machine's IPC namespace, whose segments and queues outlive any process.

Along with its `/dev/shm`, a task gets an IPC namespace, and its own `/dev/mqueue` where the machine has one. The cost
is that jobs no longer see the machine's segments, and have the kernel's default limits on them. `--no-private-shm`
turns both off.

`tests/agent/test_inheritance.py`: `test_segments_and_message_queues_go_with_their_job`.
