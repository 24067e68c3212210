"""An expected failure that counts only if the test fails for its stated reason.

@known_bug("what goes wrong")
def test_what_should_happen():
    ...  # the scene: a failure here fails the test
    with the_bug():
        assert ...
"""

from contextlib import contextmanager

import pytest


class BugShown(AssertionError):
    pass


def known_bug(reason):
    return pytest.mark.xfail(strict=True, raises=BugShown, reason=reason)


@contextmanager
def the_bug(*kinds):
    try:
        yield
    except kinds or AssertionError as error:  # noqa: B030
        raise BugShown(*error.args) from error
