"""The dashboard on a full cluster: how soon each page shows, and what an open page costs."""

import asyncio
import statistics
import time

import psutil
from playwright.sync_api import Browser, Page

from bench.browser import chromium
from bench.scale import floods
from bench.scale.replicas import Replicas
from bench.scale.rig import Rig
from hocket.model import api, routes

OPENINGS = 5
VIEWERS = 10
WATCH_S = 20.0

# From the start of navigation to the end of the frame that has it. Playwright polls too seldom.
SHOWN_AT_MS = """async (last) => {
  while (!document.querySelector(last)) await new Promise(requestAnimationFrame);
  await new Promise(requestAnimationFrame);
  return performance.now();
}"""


async def dashboard(rig: Rig, replicas: Replicas) -> dict[str, float]:
    await floods.queue_up(rig, floods.QUEUED)
    token = (await rig.users.call(routes.TOKEN, given=api.TokenRequest())).result.token
    links = (await rig.users.call(routes.LINKS)).result.links
    busiest = max(links, key=lambda link: len(link.jobs))
    pages = {  # by name: its address, and the last thing that it draws
        "overview": ("", ".rack"),
        "jobs": ("jobs?state=running", "tbody tr"),
        "servers": ("servers", "tbody tr"),
        "usage": ("usage", "tbody tr"),
        "link": (f"links/{busiest.link}", ".circle"),
        "job": (f"jobs/{busiest.jobs[0]}", ".history"),
    }
    replica = replicas.nodes[0].process
    assert replica
    return await asyncio.to_thread(_measure, rig.site.replicas[0].api_url, token, pages, replica)


def _measure(
    home: str, token: str, pages: dict[str, tuple[str, str]], replica: psutil.Process
) -> dict[str, float]:
    def visit(browser: Browser, name: str) -> tuple[Page, float]:
        """Opens a page as a new visitor, with nothing cached and no connection open."""
        page = browser.new_page(ignore_https_errors=True)
        address, last = pages[name]
        page.add_init_script(f"localStorage.setItem('hocket-token', '{token}')")
        page.goto(f"{home}/#/{address}", wait_until="commit")
        return page, page.evaluate(SHOWN_AT_MS, last)

    figures = {}
    with chromium() as browser:
        for name in pages:
            opens_ms = []
            for _ in range(OPENINGS):
                page, open_ms = visit(browser, name)
                page.close()
                opens_ms.append(open_ms)
            figures[f"{name}_open_ms"] = statistics.median(opens_ms)
            figures[f"{name}_open_worst_ms"] = max(opens_ms)

        unwatched_s = _processor_s(replica)
        viewers = [visit(browser, "overview")[0] for _ in range(VIEWERS)]
        devtools = viewers[0].context.new_cdp_session(viewers[0])
        devtools.send("Performance.enable", {"timeDomain": "threadTicks"})
        watched_s = _processor_s(replica)
        metrics = devtools.send("Performance.getMetrics")["metrics"]
    page_s = next(metric["value"] for metric in metrics if metric["name"] == "TaskDuration")
    figures["browser_core_percent"] = 100 * page_s / WATCH_S
    figures["replica_core_percent_a_viewer"] = 100 * (watched_s - unwatched_s) / WATCH_S / VIEWERS
    return {name: round(value, 1) for name, value in figures.items()}


def _processor_s(process: psutil.Process) -> float:
    before_s = sum(process.cpu_times()[:2])
    time.sleep(WATCH_S)
    return sum(process.cpu_times()[:2]) - before_s
