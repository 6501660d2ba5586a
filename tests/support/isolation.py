"""Separates the processes of one job from those of the others, so that tests can use fixed ports and paths."""

import contextlib
import ctypes
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

CLONE_NEWNET = 0x40000000
JOB_VARIABLE = "TERMFLOW_TEST_JOB"
EXIT_TIMEOUT_SECONDS = 30


def create_job_directory() -> Path:
    directory = Path(tempfile.mkdtemp(prefix="termflow-test-"))
    directory.chmod(0o1777)  # PostgreSQL does not run as root.
    return directory


def isolate_process(directory: Path, cores: list[int], uses_host_network: bool) -> None:
    """Applies to the calling process, which must have one thread, and to every process that it starts."""
    os.setsid()
    os.sched_setaffinity(0, cores)
    os.environ[JOB_VARIABLE] = os.environ["TMPDIR"] = tempfile.tempdir = str(directory)
    if not uses_host_network:
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) failed; the tests need root")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def list_job_pids(directory: Path) -> list[int]:
    """Nodes detach from the process that starts them, so only their environment identifies their job."""
    entry = f"{JOB_VARIABLE}={directory}".encode()
    pids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if entry in (path / "environ").read_bytes().split(b"\0"):
                pids.append(int(path.name))
    return pids


def remove_job(directory: Path) -> None:
    """Kills the processes that the job has left running, and deletes its files."""
    deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
    while (pids := list_job_pids(directory)) and time.monotonic() < deadline:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        time.sleep(0.05)
    shutil.rmtree(directory, ignore_errors=True)
