"""Checks each Promela model of model/ with Spin."""

import subprocess
from pathlib import Path

import pytest

MODEL_NAMES = sorted(path.stem for path in (Path(__file__).parents[2] / "model").glob("*.pml"))


@pytest.mark.cpu_load(1)
@pytest.mark.memory(8)
@pytest.mark.parametrize("name", MODEL_NAMES)
def test_model_holds_and_needs_each_safeguard(name):
    assert subprocess.run(["model/check", name]).returncode == 0
