import socket
from contextlib import contextmanager


@contextmanager
def kept_port():
    """A port that the system gives to nobody else, though a first rank may listen on it."""
    with socket.socket() as keeper:
        keeper.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        keeper.bind(("", 0))  # PyTorch listens on every address
        yield str(keeper.getsockname()[1])
