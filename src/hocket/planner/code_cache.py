"""Where compiled code is kept: in Numba's own cache, and beside the sources.

`make setup` compiles into the folders of the sources. Numba ignores a cache that it cannot write
to, so a replica under an account of its own would compile it all again, while best-fit stood in.
"""

from collections.abc import Callable
from contextlib import suppress
from typing import Any

from numba.core import caching


class _BesideSources(caching.InTreeCacheLocator):
    def ensure_cache_path(self) -> None:
        """It need not be writable."""


class _InstalledCode(caching.FunctionCache):
    class _impl_class(caching.CompileResultCacheImpl):
        _locator_classes = (_BesideSources,)


class CodeCache(caching.NullCache):
    """It reads from both places, and writes to Numba's own, if there is one.

    Code can be compiled again, so a damaged file or a full disk costs only that time.
    """

    has_missed = False  # some function of this process's

    def __init__(self, function: Callable[..., Any]) -> None:
        self._own = self._installed = caching.NullCache()
        with suppress(RuntimeError):  # there is nowhere to write
            self._own = caching.FunctionCache(function)
        with suppress(RuntimeError):  # there is no source file
            self._installed = _InstalledCode(function)

    def load_overload(self, signature: object, context: object) -> object:
        for cache in self._installed, self._own:
            with suppress(Exception):  # a damaged pickle can raise any
                if (code := cache.load_overload(signature, context)) is not None:
                    return code
        CodeCache.has_missed = True
        return None

    def save_overload(self, signature: object, code: object) -> None:
        with suppress(Exception):  # it reads the index first
            self._own.save_overload(signature, code)
