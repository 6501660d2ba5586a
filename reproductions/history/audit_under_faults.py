"""Exits 1 if the audit of AuditTest breaks any rule on cores of its own, including the 2 s of P4."""
import os, subprocess, sys, tempfile

# The optimizing compilers of 12 new processes would saturate the four cores.
os.environ["TERMFLOW_JAVA_OPTIONS"] = os.environ["JDK_JAVA_OPTIONS"] = "-XX:TieredStopAtLevel=1"

with tempfile.TemporaryDirectory() as directory:
    sys.exit(subprocess.run(["bin/termflow-audit", "local", "--data-dir", f"{directory}/cluster", "--history", f"{directory}/history.gz",
                             "--seconds", "30", "--rate", "500", "--read-interval", "200"]).returncode)
