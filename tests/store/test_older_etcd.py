import pytest

from hocket.model.errors import HocketError
from hocket.store.layout import Damaged
from hocket.store.managed import seed

TOO_OLD = "invalid downgrade; server version is lower than determined cluster version"


@pytest.mark.parametrize(("words", "is_damage"), [(TOO_OLD, False), ("crc mismatch", True)])
def test_a_disk_is_not_blamed_for_an_etcd_that_is_too_old(tmp_path, words, is_damage):
    with pytest.raises(HocketError, match=words) as raised, seed._blaming_the_data(tmp_path):
        raise HocketError(f"etcd could not read it: {words}")
    assert isinstance(raised.value, Damaged) == is_damage
