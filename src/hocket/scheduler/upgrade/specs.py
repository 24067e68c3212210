"""A job's spec of format 1 or 5, as today's."""

from typing import Any

Record = dict[str, Any]  # as MessagePack has it, without the fields that have their defaults


def migrate_spec(spec: Record) -> Record:
    """A batch job's `env` was its user's whole login, which is now kept secret."""
    if not spec.get("batch"):
        return spec
    whole = spec.get("env", {})
    env = {name: value for name, value in whole.items() if name.startswith(("SLURM_", "HOCKET_"))}
    login_env = {name: value for name, value in whole.items() if name not in env}
    return spec | {"env": env, "login_env": login_env}
