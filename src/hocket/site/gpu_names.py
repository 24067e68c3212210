"""What the name of a type of GPU says, as Slurm or Kubernetes gives it."""

import re


def is_a_slice(name: str) -> bool:
    """Such as 1g.10gb, a100_3g.20gb, or NVIDIA-A100-SXM4-40GB-MIG-1g.5gb."""
    return bool(re.search(r"(?i)(?<![a-z\d])(\dg[._-]?\d+gb|mig)(?![a-z])", name))


def is_same_model(one: str, other: str) -> bool:
    """Whether one name has all the words of the other, as nvidia_h100_80gb has those of H100."""
    fewer, more = sorted(({*re.findall(r"[a-z\d]+", it.lower())} for it in (one, other)), key=len)
    return bool(fewer) and fewer <= more
