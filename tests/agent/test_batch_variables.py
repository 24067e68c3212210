from pathlib import Path

from hocket.agent.executor.batch import batch_variables
from hocket.model.batch import Batch
from tests.agent.launches import launch


def test_an_element_s_number_fits_a_shell_s_sums_after_a_restore() -> None:
    def number(job: str) -> int:
        usual = {"CUDA_VISIBLE_DEVICES": "0"}
        return int(batch_variables(launch(job), Batch(""), usual, Path())["SLURM_JOB_ID"])

    numbers = {
        number(f"{array}_{index}") for array in (1799212345000, 1799212345001) for index in (0, 1)
    }
    assert len(numbers) == 4
    assert max(numbers) < 2**63
