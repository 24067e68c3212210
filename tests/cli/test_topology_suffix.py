from hocket.cli.main import run

TOPOLOGY = """
- topology: main
  cluster_default: true
  tree:
    switches:
      - {switch: top, children: "leaf[1-2]"}
      - {switch: leaf1, nodes: "n[1-2]"}
      - {switch: leaf2, nodes: "n[3-4]"}
"""


def test_a_suffix_may_be_in_capitals(tmp_path, capsys):
    (file := tmp_path / "TOPOLOGY.YAML").write_text(TOPOLOGY)
    assert run(["import-topology", str(file), "--link-gbps", "800"]) == 0
    assert "n[3-4]" in capsys.readouterr().out
