"""A scene of the peak benchmark that collapses is reported, and the next one is played."""

import asyncio
from types import SimpleNamespace

from bench.peak import stage as staging
from bench.peak.stage import MISSED, Scene, Stage


class Rig(SimpleNamespace):
    async def glance(self):
        return None

    def spare_elections(self):
        return self.epoch - len(self.leaders_killed_s)


async def raises(rig, _):
    rig.epoch += 2
    raise RuntimeError


async def hangs(rig, _):
    await asyncio.Event().wait()


async def fails_over(rig, _):
    rig.epoch += 1
    rig.leaders_killed_s.append(0.0)
    return {"took_s": 1.0}


def test_a_run_outlasts_its_scenes_and_counts_elections_with_no_fault(tmp_path, monkeypatch):
    monkeypatch.setattr(staging, "LEEWAY_S", 0.0)
    rig = Rig(epoch=7, leaders_killed_s=[], folder=tmp_path, cap_s=0.01)
    table = SimpleNamespace(note=print, limits=None, meter=SimpleNamespace(last_seen_s=None))
    stage = Stage(rig, table, None)
    scenes = [Scene(it, "took_s", False, follows_on=True) for it in (raises, hangs, fails_over)]
    found = [asyncio.run(stage.play("scene", scene, is_profiled=False)) for scene in scenes]
    assert found == [{"took_s": MISSED}, {"took_s": MISSED}, {"took_s": 1.0}]
    assert stage.figures()["needless_elections"] == 2
