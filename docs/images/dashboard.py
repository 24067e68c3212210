"""Takes the picture of the dashboard: `.venv/bin/python -m docs.images.dashboard`.

It runs ten emulated jobs on a lab for eight minutes, so that the charts have something to show.
Each is kept to three servers, so that each pair shares a rack. Install the font Inter first.
"""

import tempfile
import time
from pathlib import Path

from bench.browser import chromium
from hocket.client import JobSpec
from hocket.lab.lab import Lab, lab_cluster
from hocket.model import routes
from hocket.model.api import TokenRequest

# Each job's loop in ms, and its burst's share.
JOBS = {
    "sweep-a": (500, 0.45),
    "sweep-b": (500, 0.4),
    "vision-large": (800, 0.2),
    "vision-small": (400, 0.42),
    "speech": (600, 0.3),
    "vocoder": (610, 0.5),
    "ranker": (900, 0.14),
    "embedder": (300, 0.4),
    "experts": (310, 0.35),
    "reward-model": (930, 0.45),
}


def main() -> None:
    with (
        tempfile.TemporaryDirectory() as folder,
        Lab(lab_cluster(racks=15, servers_per_rack=2), Path(folder, "site")) as lab,
        lab.client() as client,
    ):
        for number, (name, (loop_ms, share)) in enumerate(JOBS.items()):
            line = f"hocket-emulate --loops -1 --iteration-ms {loop_ms} --comm-fraction {share}"
            others = ",".join(f"server{at}" for at in range(30) if at // 3 != number)
            client.submit(JobSpec(tuple(line.split()), 24, name, "server", exclude=others))
        time.sleep(30)
        for wait_s in 270, 180:
            last = client.submit(JobSpec(("true",), name="tuning", array="0-5")).job
            client.submit(JobSpec(("true",), name="report", dependency=f"afterany:{last}"))
            time.sleep(wait_s)
        token = client.call(routes.TOKEN, TokenRequest()).token
        take_picture(f"https://{client.replica}/#token={token}")


def take_picture(url: str) -> None:
    with chromium() as browser:
        page = browser.new_page(ignore_https_errors=True, device_scale_factor=1.5)
        page.set_viewport_size({"width": 1360, "height": 2000})
        page.goto(url)
        below = page.locator("section", has_text="Racks and links").bounding_box()
        assert below
        page.set_viewport_size({"width": 1360, "height": round(below["y"] + below["height"] + 14)})
        page.screenshot(path=Path(__file__).with_suffix(".png"))


if __name__ == "__main__":
    main()
