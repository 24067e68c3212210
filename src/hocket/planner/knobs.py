import json, os
from types import SimpleNamespace
K = SimpleNamespace(**{**dict(
    future=0.2, spread=40, inflict=1.0, piece=0.0, local=0.0, whole=0, waste=0.0, frag=0.0, size=10, per=0, late=0.5, gq=0.75, gatherers=1, miss=0, ideal=1.0, keep=1.0, spare=1, bar=0.0, bank=1.0, slight=0.03, partial=0.0, align=0.0, credit=1.0, overdue=0.03, usual=0.0, fair=1.1, bank_s=21600.0, tail=1.1, grace=120.0,
    collide=1.0, pin_least=0.1, stop=2.0, mend=2.0, stops=1, backfill=1.0, align_bar=0.0, eager=0.0, small_last=0,
), **json.loads(os.environ.get("KNOBS", "{}"))})
