"""A removal whose answer was lost is retried when its server is already gone."""

import json

import pytest

from hocket.site.identity import Identity
from tests.scheduler.served import Served, request
from tests.waiting import eventually


@pytest.mark.parametrize("server", ["1", "server1"])
def test_only_a_retry_is_told_that_an_earlier_try_did_it(served: Served, server: str) -> None:
    def remove(key: str) -> tuple[int, str]:
        admin, headers = served.http(Identity("operator", "admin")), {"Idempotency-Key": key}
        status, body = request(admin, "DELETE", f"/v1/servers/{server}", **headers)
        return status, json.loads(body)["message"]

    def answer(key: str) -> tuple[int, str]:
        return eventually(lambda: (got := remove(key))[0] < 500 and got)

    removed = "server1 is removed, and its agent is no longer let in."
    status, message = answer("one")
    assert status == 200 and message.endswith(removed)
    assert answer("one") == (200, f"An earlier try did this: {removed}")
    assert answer("another") == (404, f"there is no server {server}")
