"""What a tapped task is told. `gate.tap_paths` has the rest."""

from pathlib import Path

from hocket.agent.shim.tags import file_path
from hocket.agent.shim.taps import TapOrders
from hocket.gate.nccl.library import LIBRARY
from hocket.gate.tap_file import FOLDER_VARIABLE, GLOO, LIBRARIES_VARIABLE
from hocket.gate.tap_paths import GLOO_VARIABLE, NCCL_VARIABLE, PACKAGE_VARIABLE
from hocket.model.tap import Tap

_PACKAGE = Path(__file__).absolute().parents[2]


def tap_orders(tap: Tap | None, tag: int) -> TapOrders | None:
    if tap is None:
        return None
    folder = str(file_path(tag, "tap"))
    return TapOrders(folder=folder, libraries=list(tap.libraries), holds=tap.holds)


def tap_variables(tap: TapOrders | None) -> dict[str, str]:
    if tap is None:
        return {}
    variables = {
        FOLDER_VARIABLE: tap["folder"],
        LIBRARIES_VARIABLE: " ".join(tap["libraries"]),
        PACKAGE_VARIABLE: str(_PACKAGE),
    }
    if GLOO in tap["libraries"]:
        variables[GLOO_VARIABLE] = str(_PACKAGE / "gate" / "gloo_site")
    if set(tap["libraries"]) - {GLOO} and LIBRARY.exists():
        variables[NCCL_VARIABLE] = str(LIBRARY.parent)
    return variables
