"""A lab whose cables have pods, on the kernel's ECMP. Its scheduler is at first told of none."""

import json

import pytest

from hocket.cli.main import run
from hocket.lab.lab import Lab, lab_cluster
from hocket.lab.trial import Emulation, Trial
from hocket.model.job import Profile
from hocket.site.cluster_file import format_cluster
from tests.lab.planner import await_planner
from tests.waiting import eventually

CABLES = lab_cluster(4, 1, spines=2, racks_per_pod=2, cores=4, link_gbps=0.1, core_link_gbps=0.05)
JOB = Emulation("ring", 4, Profile(200, 0.4, 0.02), 1)


@pytest.mark.usefixtures("namespaces")
def test_a_site_learns_of_its_pods_under_a_running_job(tmp_path, capsys):
    def hocket(line):
        capsys.readouterr()
        run([*line.split(), f"--site={lab.folder}"])
        return capsys.readouterr().out

    def core_links_in_use():
        before = lab.fabric.sent_bytes()

        def carried():
            return [new - old for new, old in zip(lab.fabric.sent_bytes(), before, strict=True)]

        eventually(lambda: max(carried()) > 2_000_000)
        names = (CABLES.link_name(link) for link, sent in enumerate(carried()) if sent > 500_000)
        return {name for name in names if "core" in name}

    def core_links_shown():
        return {link["name"] for link in json.loads(hocket("links --core --json")) if link["jobs"]}

    with Lab(CABLES.with_pods((), 0), tmp_path / "lab", replicas=1, cabled_as=CABLES) as lab:
        await_planner(lab)
        (trial := Trial(lab)).start([JOB])
        eventually(lambda: trial.flows(JOB).traffic)
        assert "3 pods" in hocket("pods 0-1 2 3 --cores 4 --core-link-gbps 0.05")
        with lab.client() as client:
            eventually(lambda: len(client.cluster().rack_mismatches) == 1)
        assert "probes find no core between server2 and server3" in hocket("doctor")
        (tmp_path / "cluster.toml").write_text(format_cluster(CABLES))
        hocket(f"pods --cluster {tmp_path / 'cluster.toml'}")
        in_use = core_links_in_use()
        eventually(lambda: core_links_shown() == in_use)
        assert "CORE" in hocket(f"flows {trial.ids[JOB]}")
        assert "of pods 0 and 1" in " ".join(hocket(f"why {trial.ids[JOB]}").split())
        assert "4 racks in 2 pods" in hocket("cluster")
        assert (trial.status(JOB).state, trial.status(JOB).attempt) == ("running", 1)
