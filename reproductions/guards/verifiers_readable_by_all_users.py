# Expected failure: SECURITY-1
"""Exits 1 if, with umask 022, a node writes a role's SCRAM verifier to a file that all local users can read."""
import pathlib, stat
from guards_support import *

os.umask(0o077 if IS_CONTROL else 0o022)

with Cluster("verifier_modes", 17350, workers=1) as cluster:
    cluster.run_sql("CREATE USER dispatcher PASSWORD 'example password'")
    root = pathlib.Path(cluster.directory)
    readable_files = [str(path.relative_to(root)) for path in (root / "nodes").glob("coordinator-*/**/*")
                      if path.is_file() and path.stat().st_mode & stat.S_IROTH and b"SCRAM-SHA-256$" in path.read_bytes()
                      and all(parent.stat().st_mode & stat.S_IXOTH for parent in path.parents if parent.is_relative_to(root))]
print(f"expected: readable_files=[]\nactual:   readable_files={readable_files}")
sys.exit(bool(readable_files))
