"""A set whose dependency has already failed ends as it is submitted."""

from msgspec.structs import replace

from hocket.model.messages import Exit
from tests.scheduler.core.driver import Driver
from tests.scheduler.core.test_sets import ONE, SCRIPT, states, submission


def test_all_its_parts_are_cancelled_and_their_environment_is_dropped():
    site = Driver()
    site.report(0, failed := site.run(ONE, 0), Exit("exited", 1))
    first = replace(SCRIPT, dependency=f"afterok:{failed}", login_env={"OWN": "1"})
    site.do(submission(first, SCRIPT))
    assert states(site) == ["failed", "cancelled", "cancelled"]
    assert not site.state.logins.pieces
