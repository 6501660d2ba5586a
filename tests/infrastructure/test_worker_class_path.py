"""Checks the modules on a worker's class path. The training of its ahead-of-time cache loads all of their classes."""

import re
from pathlib import Path


def test_worker_has_no_module_of_another_role(cluster):
    command_line = Path(f"/proc/{cluster.find_pid('worker-0')}/cmdline").read_text()
    modules = set(re.findall(r"/termflow-([a-z-]+)-\d[\d.]*\.jar", command_line))
    assert modules == {"cli", "client", "core", "dataflow", "log-client", "protocol", "transport", "worker"}
