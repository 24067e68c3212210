"""A hook's output may name a job's folder, so other users do not see it."""

from hocket.model import api, routes
from hocket.model.listings import GroupQuery
from tests.scheduler.served import Served

FAILED = "the prolog of job 1, attempt 1, failed: it exited with code 1"


def test_only_operators_see_it_in_a_server_s_reason(served: Served) -> None:
    admin, user = served.client(), served.client("alice")
    admin.call(routes.DRAIN, api.Reason(whole := f"{FAILED} (mkdir: /merger)"), server="server0")
    assert (admin.servers()[0].reason, user.servers()[0].reason) == (whole, FAILED)
    for query in GroupQuery(reason=True), GroupQuery(reason=True, hosts="server0"):
        assert "merger" not in str(user.call(routes.SERVER_GROUPS, query))
