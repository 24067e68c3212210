"""What has been seen lately at the site, kept so that no one user can make up most of it."""

from collections import OrderedDict, deque
from collections.abc import Iterable, Sequence
from itertools import islice
from typing import Generic, TypeVar

OF_A_USER = 32
MOST_USERS = 4096
MOST = 500  # values that make up the site's

Value = TypeVar("Value")


class Recent(Generic[Value]):
    def __init__(self) -> None:
        self._by_user: OrderedDict[str, deque[Value]] = OrderedDict()
        self.seen = 0  # values, ever

    def add(self, user: str, value: Value) -> None:
        self.seen += 1
        self._by_user.setdefault(user, deque(maxlen=OF_A_USER)).append(value)
        self._by_user.move_to_end(user)
        if len(self._by_user) > MOST_USERS:
            self._by_user.popitem(last=False)

    def of(self, user: str) -> Sequence[Value]:
        return self._by_user.get(user, ())

    def of_site(self) -> list[Value]:
        """Those of the users who were seen last."""
        return list(islice(self._newest_users_first(), MOST))

    def _newest_users_first(self) -> Iterable[Value]:
        return (value for values in reversed(self._by_user.values()) for value in values)
