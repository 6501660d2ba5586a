from pathlib import Path

import pytest

from upgrades.next_build import create_next_build


@pytest.fixture
def next_build(tmp_path: Path) -> Path:
    """The directory of a build with one more feature version than this checkout."""
    create_next_build(tmp_path / "next")
    return tmp_path / "next"
