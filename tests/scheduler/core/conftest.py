import pytest

from tests.scheduler.core.driver import Driver


@pytest.fixture
def site() -> Driver:
    return Driver()
