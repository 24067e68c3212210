"""The recipes, as the manual prints them."""

import re
from pathlib import Path

PAGES = [Path(__file__).parents[2] / "docs" / name for name in ("frameworks.md", "stops.md")]


def program(recipe: str, toy: str) -> str:
    """The code under that heading, with the model and the data of the module `toy`."""
    section = "".join(page.read_text() for page in PAGES).partition(f"### {recipe}\n")[2]
    code = re.findall(r"```python\n(.*?)```", section, re.DOTALL)[0]
    model = "lightning_model()" if recipe == "Lightning" else "Model()"
    return f"from {toy} import *\nmodel = {model}\n{code}finish(model)\n"
