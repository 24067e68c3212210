"""Sockets and commands in the network that jobs use, which in the lab is not the agent's own."""

import asyncio
import os
import socket
import subprocess
import sys
from collections.abc import Sequence
from dataclasses import dataclass

from hocket.agent.timeouts import NETWORK_COMMAND_S

# A socket stays in the namespace where it was made, whoever holds it.
_PASS_A_SOCKET = """
import socket, sys
made = socket.socket(*map(int, sys.argv[1:]))
socket.send_fds(socket.socket(fileno=0), [b"."], [made.fileno()])
"""


@dataclass(frozen=True)
class Namespace:
    prefix: Sequence[str] = ()  # a command that enters it; none for the agent's own

    async def open(self, family: int, kind: int, protocol: int) -> socket.socket:
        """A socket that never blocks."""
        if not self.prefix:
            return socket.socket(family, kind | socket.SOCK_NONBLOCK, protocol)
        ours, theirs = socket.socketpair()
        with ours, theirs:
            arguments = map(str, map(int, (family, kind, protocol)))
            command = [sys.executable, "-I", "-S", "-c", _PASS_A_SOCKET, *arguments]
            await self.run(command, stdin=theirs.fileno())
            _, (descriptor,), _, _ = socket.recv_fds(ours, 1, 1)
        os.set_inheritable(descriptor, False)
        made = socket.socket(fileno=descriptor)
        made.setblocking(False)
        return made

    async def run(
        self, command: Sequence[str], text: str | None = None, stdin: int | None = None
    ) -> None:
        """Runs a command there. Raises `OSError` with the end of its output if it fails."""
        try:
            result = await asyncio.to_thread(
                subprocess.run,
                [*self.prefix, *command],
                input=text,
                stdin=stdin,
                capture_output=True,
                text=True,
                timeout=NETWORK_COMMAND_S,
            )
        except subprocess.TimeoutExpired:
            raise TimeoutError(f"{command[0]} did not finish") from None
        if result.returncode:
            raise OSError(" ".join(result.stderr.split())[-200:])
