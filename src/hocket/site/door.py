"""The former name of `authenticator`, for scripts that were written before version 0.2."""

from hocket.site.authenticator import revoke

__all__ = ["revoke"]
