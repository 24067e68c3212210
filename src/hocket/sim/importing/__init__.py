"""A site's own job log as a workload.

`formats` reads what the log records: arrivals, sizes and run times. `importer` adds what it does
not, which is the network's side, and says what it assumed. docs/importing.md is the guide.
"""

from typing import Literal

LogFormat = Literal["sacct", "swf", "csv"]
