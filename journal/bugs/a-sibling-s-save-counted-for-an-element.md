# A sibling's save counted for an element of an array

**Found by:** an independent test of everyday use.

**How it showed:** With the sweep's folder as `--checkpoint`, an element that saved nothing was `saved`. With `%a` the path was taken literally, so every sound stop had `failed`.

**Cause:** Every element got the same path, and any new file under it was evidence.

**Fix:** The agent expands the letters of a job in the path. Where elements still share one, a change proves nothing for a trainer with only a handler, so its stop is `unconfirmed`, and submission says so. The library's word still counts. Refusing such arrays was weighed and dropped, since it would break sound sweeps that use the library.

**Cost:** A sweep with only handlers must add `%a` before the planner moves it again.

**Test:** `tests/agent/shim/test_elements_checkpoints.py`.
