import asyncio
from unittest.mock import Mock, call

import pytest

from hocket.scheduler.timeouts import now_s, until
from hocket.scheduler.transport.rate_limiter import (
    BYTES_A_ROUND,
    MOST_OF_ONE_IDENTITY,
    MOST_WITHOUT_CERTIFICATE,
    ROUND_S,
    RateLimiter,
)
from hocket.site.identity import Identity
from tests.waiting import DEADLINE_S


@pytest.mark.parametrize(
    ("who", "most"),
    [(None, MOST_WITHOUT_CERTIFICATE), (Identity("user", "alice"), MOST_OF_ONE_IDENTITY)],
)
def test_the_oldest_make_room_for_newcomers(who: Identity | None, most: int) -> None:
    limiter, callers, stream = RateLimiter(who), [Mock() for _ in range(most + 3)], Mock()

    async def arrive() -> None:
        for caller in callers:
            limiter.join(caller, stream)
            limiter.leave(callers[1])

    asyncio.run(arrive())
    assert [n for n, caller in enumerate(callers) if caller.abort.called] == [0, 2]


def test_a_flood_is_passed_on_round_by_round_and_a_short_request_overtakes_it() -> None:
    limiter, mux = RateLimiter(None), Mock()
    sent = {Mock(): bytes([n]) * BYTES_A_ROUND for n in range(5)} | {Mock(): b"GET"}
    first, gone, *waiting, probe = sent

    async def flood() -> None:
        began_s = now_s()
        for caller, data in sent.items():
            limiter.join(caller, mux)
            limiter.pass_on(caller, data)
        limiter.leave(gone)
        assert mux.write.call_count == 1
        assert await until(lambda: waiting[-1].resume_reading.called, DEADLINE_S)
        assert now_s() - began_s > ROUND_S

    asyncio.run(flood())
    assert mux.write.call_args_list == [call(sent[each]) for each in (first, probe, *waiting)]
    for caller in (*waiting, probe):
        assert caller.method_calls == [call.pause_reading(), call.resume_reading()]
