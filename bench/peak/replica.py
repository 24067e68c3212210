"""`hocket`, whose planner notes the times of its rounds."""

from hocket.entry_points import hocket
from hocket.scheduler.planning import planner_process

if __name__ == "__main__":
    planner_process.HOST = "bench.peak.planner_host"
    hocket()
