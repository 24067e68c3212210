import pytest

from hocket.lab.fabric import NoFabricError, check_namespaces


@pytest.fixture(scope="session")
def namespaces() -> None:
    try:
        check_namespaces()
    except NoFabricError as error:
        pytest.skip(str(error))
