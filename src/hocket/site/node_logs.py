"""The logs of replicas and agents: sentences on a terminal, and lines of JSON anywhere else."""

import json
import logging
import sys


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


def start_logging(node: object) -> None:
    handler = logging.StreamHandler()
    if not sys.stderr.isatty():
        handler.setFormatter(_JsonLines(str(node)))
    plain = "%(asctime)s %(levelname)s %(message)s"
    logging.basicConfig(level=logging.INFO, format=plain, handlers=[handler])
