"""One user who floods without pause, and another whose clients get stuck.

The last line of output counts the flood's answers.
"""

import asyncio
import json
import sys
import time
from collections import Counter
from pathlib import Path

import uvloop

from bench.scale.traffic import Traffic
from bench.scale.users import Call, Users, request
from hocket.model import api, routes
from hocket.model.spec import new_key
from hocket.site.config import Site, load_site

FLOODER, SLEEPER = "flooder", "sleeper"
FLOOD_CONNECTIONS = 1200  # to each replica
STUCK_CONNECTIONS = 50  # of each kind, to each replica
UNREAD_REQUESTS = 100
PATIENCE_S = 10.0


async def pester(site: Site, for_s: float) -> Counter[str]:
    users, answers, end_s = Users(site), Counter[str](), time.time() + for_s
    _, spec = Traffic(0).job(8)

    def submission() -> Call[api.Acknowledgement]:
        return Call(routes.SUBMIT, FLOODER, api.Submission(new_key(), spec), "", time.time())

    async def flood(replica: int) -> None:
        while time.time() < end_s:
            answer = await users.try_once(submission(), replica, PATIENCE_S)
            answers[answer.code if isinstance(answer, api.Problem) else "acknowledged"] += 1

    async def get_stuck(replica: int, after: bytes) -> None:
        _, writer = await users.connect(SLEEPER, replica)
        writer.write(after)
        await asyncio.sleep(end_s - time.time())
        writer.transport.abort()

    half_said = request(submission())[:-10]
    never_read = request(Call(routes.SERVERS, SLEEPER, api.Input(), "", 0)) * UNREAD_REQUESTS
    replicas = list(range(len(site.replicas)))
    await asyncio.gather(
        *(get_stuck(replica, half_said) for replica in replicas * STUCK_CONNECTIONS),
        *(get_stuck(replica, never_read) for replica in replicas * STUCK_CONNECTIONS),
        *map(flood, replicas * FLOOD_CONNECTIONS),
    )
    return answers


if __name__ == "__main__":
    print(json.dumps(uvloop.run(pester(load_site(Path(sys.argv[1])), float(sys.argv[2])))))
