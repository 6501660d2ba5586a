"""Gives the tests a private network namespace and temporary directory, so that ports and paths can be fixed."""

import ctypes
import os
import subprocess
import tempfile
from collections.abc import Iterator

import pytest

CLONE_NEWNET = 0x40000000


def enter_network_namespace() -> None:
    """Moves the calling thread into a new network namespace whose only interface is lo."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) failed; the tests need root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


@pytest.fixture(scope="session", autouse=True)
def isolate_session(pytestconfig: pytest.Config) -> Iterator[None]:
    os.chdir(pytestconfig.rootpath)
    subprocess.run(["bin/termflow", "--version"], check=True, stdout=subprocess.DEVNULL)  # Builds changed sources.
    enter_network_namespace()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        os.chmod(directory, 0o1777)
        os.environ["TMPDIR"] = tempfile.tempdir = directory
        yield
        tempfile.tempdir = None
