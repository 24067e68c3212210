"""Batch scripts that train with PyTorch, on two servers."""

from collections.abc import Iterator
from pathlib import Path
from textwrap import dedent

import pytest

from hocket.client import Client
from hocket.lab.lab import Lab, lab_cluster
from tests.installed import needs
from tests.slurm.test_scripts import output, printed, submit

EXAMPLES = Path(__file__).parents[2] / "examples"


@pytest.fixture
def lab(namespaces: None, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    """In a network of its own, since PyTorch takes its port on every address."""
    with Lab(lab_cluster(2, 1), tmp_path_factory.mktemp("slurm") / "site", users=["alice"]) as lab:
        yield lab


def assert_one_model(client: Client, job: str) -> None:
    """Four processes have trained one model."""
    said = sorted(line.split() for line in output(client, job) if " has weights " in line)
    assert [(words[1], words[3]) for words in said] == [(str(rank), "4") for rank in range(4)]
    assert len({words[-1] for words in said}) == 1


@pytest.mark.slow
@needs("lightning")
def test_srun_with_lightning_s_detection_of_slurm(client: Client) -> None:
    Path("train.py").write_text(
        dedent("""
        import lightning, torch
        from lightning.pytorch.plugins.environments import SLURMEnvironment
        from train_lightning import Sines

        trainer = lightning.Trainer(
            accelerator="cpu", strategy="ddp", num_nodes=2, devices=2, max_steps=30, barebones=True
        )
        assert isinstance(trainer.strategy.cluster_environment, SLURMEnvironment)
        trainer.fit(Sines(), torch.utils.data.DataLoader(torch.randn(4096, 16), batch_size=8))
        trainer.strategy.barrier()
        torch.distributed.destroy_process_group()  # or Gloo may abort as Python exits
        """)
    )
    script = f"""
        #SBATCH --nodes=2
        #SBATCH --gres=gpu:2
        #SBATCH --ntasks-per-node=2
        #SBATCH --signal=SIGUSR1@90 --time=0-02:00:00
        export PYTHONPATH={EXAMPLES} OMP_NUM_THREADS=1
        srun python train.py
        """
    assert_one_model(client, submit(script))


@pytest.mark.slow
@needs("torch")
def test_srun_torchrun_over_two_servers(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("OMP_NUM_THREADS", "1")
    Path("examples").symlink_to(EXAMPLES)
    job = printed("hocket submit examples/train.sbatch")
    lines = output(client, job)
    assert sum(line.startswith("step 30 loss") for line in lines) == 1
    assert not any("without taking turns" in line for line in lines)
