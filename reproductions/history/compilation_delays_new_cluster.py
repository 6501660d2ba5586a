# Expected failure: PROMISE-2 (intermittent)
"""Exits 1 if the audit finds a commit gap while the optimizing compilers of 12 new processes share four cores."""
import subprocess, sys, tempfile

with tempfile.TemporaryDirectory() as directory:
    sys.exit(subprocess.run(["bin/termflow-audit", "local", "--data-dir", f"{directory}/cluster", "--history", f"{directory}/history.gz",
                             "--seconds", "30", "--rate", "500", "--read-interval", "200"]).returncode)
