"""How a job's processes find the taps. `nccl/other_profiler.c` says why by a search path.

The taps' folders are added last, to whichever paths a process has got from its login, image or
step. Behind a launcher or in a container a shell does that, and elsewhere the shim.
"""

import os
from collections.abc import Mapping

PACKAGE_VARIABLE = "HOCKET_TAP_PACKAGE"  # Hocket's own folder, which containers mount
NCCL_VARIABLE, GLOO_VARIABLE = "HOCKET_TAP_NCCL", "HOCKET_TAP_GLOO"  # the taps' folders in that

_FOLDER_OF = {"LD_LIBRARY_PATH": NCCL_VARIABLE, "PYTHONPATH": GLOO_VARIABLE}

ADD_TO_PATHS = f"""\
[ -z "${{{NCCL_VARIABLE}-}}" ] || case :${{LD_LIBRARY_PATH-}}: in *":${NCCL_VARIABLE}:"*) ;; *)
    export LD_LIBRARY_PATH="${{LD_LIBRARY_PATH:+$LD_LIBRARY_PATH:}}${NCCL_VARIABLE}"; esac
[ -z "${{{GLOO_VARIABLE}-}}" ] || case :${{PYTHONPATH-}}: in *":${GLOO_VARIABLE}:"*) ;; *)
    export PYTHONPATH="${GLOO_VARIABLE}${{PYTHONPATH:+:$PYTHONPATH}}"; esac
"""
# On the way into a step's container, a path that has nothing else must not hide the image's.
DROP_BARE_PATHS = f"""\
[ "${{LD_LIBRARY_PATH-}}" != "${{{NCCL_VARIABLE}-none}}" ] || unset LD_LIBRARY_PATH
[ "${{PYTHONPATH-}}" != "${{{GLOO_VARIABLE}-none}}" ] || unset PYTHONPATH
"""


def with_taps(variables: Mapping[str, str]) -> dict[str, str]:
    """What `ADD_TO_PATHS` does."""
    added = dict(variables)
    for name, own in _FOLDER_OF.items():
        path, folder = variables.get(name, ""), variables.get(own)
        if folder and folder not in path.split(os.pathsep):
            parts = (path, folder) if own == NCCL_VARIABLE else (folder, path)
            added[name] = os.pathsep.join(filter(None, parts))
    return added


def without_taps(variables: Mapping[str, str]) -> dict[str, str]:
    """The variables as they would be in a job that is not tapped."""
    plain = {name: it for name, it in variables.items() if not name.startswith("HOCKET_TAP")}
    for name, own in _FOLDER_OF.items():
        if os.environ.get(own) in (folders := plain.get(name, "").split(os.pathsep)):
            del plain[name]
            if others := [each for each in folders if each != os.environ[own]]:
                plain[name] = os.pathsep.join(others)
    return plain
