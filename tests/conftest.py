import pytest

from hocket.lab.fabric import NoFabricError, check_namespaces, tool


@pytest.fixture(scope="session")
def namespaces() -> None:
    try:
        check_namespaces()
    except NoFabricError as error:
        pytest.skip(str(error))


@pytest.fixture(scope="session")
def nftables(namespaces: None) -> None:
    try:
        tool("nft")
    except NoFabricError:
        pytest.skip("nftables is not installed")
