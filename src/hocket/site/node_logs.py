"""The logs of replicas and agents: sentences on a terminal, and lines of JSON anywhere else."""

import asyncio
import json
import logging
import sys
import traceback

from hocket.model.words import printable


class _JsonLines(logging.Formatter):
    def __init__(self, node: str) -> None:
        super().__init__()
        self._node = node

    def format(self, record: logging.LogRecord) -> str:
        line = {
            "at_s": round(record.created, 3),
            "level": record.levelname.lower(),
            "node": self._node,
            "part": record.name,
            "message": record.getMessage(),
        }
        if record.exc_info:
            line["traceback"] = self.formatException(record.exc_info)
        return json.dumps(line)


class _Sentences(logging.Formatter):
    def formatMessage(self, record: logging.LogRecord) -> str:
        return printable(super().formatMessage(record))


def _is_news(record: logging.LogRecord) -> bool:
    """uvloop closes a call that is given up just as it connects, but may finish its handshake.

    If the other end has hung up by then, as a busy relay does, nobody is left to hear of that.
    """
    error = record.exc_info and record.exc_info[1]
    if error and record.getMessage().startswith("Future exception was never retrieved"):
        places = [frame.f_code.co_name for frame, _ in traceback.walk_tb(error.__traceback__)]
        return places[:1] != ["uvloop.loop.SSLProtocol._on_handshake_complete"]
    was_closed = isinstance(error, RuntimeError) and str(error).endswith("the handler is closed")
    return not (was_closed and record.getMessage().startswith("Fatal error on SSL protocol"))


def _is_no_late_wakeup(record: logging.LogRecord) -> bool:
    """Leaves out a slip of aiohttp's, which comes after the answer has been sent.

    If a request ends in the very turn in which a closing server stops waiting for it, aiohttp
    wakes a waiter that it has just cancelled. It then closes the connection, as it would have.
    """
    error = record.exc_info[1] if record.exc_info else None
    if not isinstance(error, asyncio.InvalidStateError):
        return True
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)]
    return not frames or frames[-1].f_code.co_qualname != "RequestHandler._handle_request"


def start_logging(node: object) -> None:
    handler = logging.StreamHandler()
    plain = _Sentences("%(asctime)s %(levelname)s %(message)s")
    handler.setFormatter(plain if sys.stderr.isatty() else _JsonLines(str(node)))
    handler.addFilter(_is_no_late_wakeup)
    logging.basicConfig(level=logging.INFO, handlers=[handler])
    logging.getLogger("asyncio").addFilter(_is_news)
