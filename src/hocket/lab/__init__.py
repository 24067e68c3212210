"""The whole cluster on one machine: real processes, real sockets and real bytes."""
