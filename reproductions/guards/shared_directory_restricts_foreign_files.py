"""Exits 1 if a node changes the modes of other programs' entries in a shared data directory (docs/security.md, SECURITY-1).

A coordinator creates neither `kafka` nor `logs`. With --control, the entries have other names.
"""
from operator_support import *


def has_bug():
    with NodeCluster("foreign_files", 24900) as cluster:
        directory = cluster.get_node_directory("c0")
        paths = [f"{directory}/{name}" for name in (("broker", "reports") if IS_CONTROL else ("kafka", "logs"))]
        for path in paths:
            os.makedirs(path)
            os.chmod(path, 0o775)
        os.chmod(directory, 0o1777)
        cluster.launch_node("c0")
        check_setup(wait_until(lambda: os.path.exists(directory + "/identity"), 30), "c0 did not start")
        modes = [oct(os.stat(path).st_mode & 0o777) for path in paths]
        print(f"expected: 0o775\nactual: {modes}")
        return set(modes) != {"0o775"}


run_main(has_bug)
