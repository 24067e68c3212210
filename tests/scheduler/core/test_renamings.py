"""No renaming lets a singleton run beside a namesake, or wait for a stranger."""

import pytest

from hocket.model.job_control import JobUpdate
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands


@pytest.mark.parametrize(
    ("names", "renamed", "to", "code"),
    [
        ("aB", "2", "a", "conflict"),
        ("aB", "1", "b", "conflict"),
        ("aA", "2", "b", "conflict"),
        ("aA", "1", "b", "conflict"),
        ("aA", "2", "a", None),
        ("aB", "2", "c", None),
        ("Ab", "2", "a", None),
        ("ab", "2", "a", None),
    ],
)
def test_it_is_refused_if_it_changes_what_a_singleton_waits_for(site, names, renamed, to, code):
    """A capital letter is a singleton."""
    for name in names:
        dependency = "singleton" if name.isupper() else None
        site.submit(JobSpec(("train",), 8, name=name.lower(), dependency=dependency))
    assert site.refusal(commands.Update(renamed, "alice", JobUpdate(name=to))) == code
