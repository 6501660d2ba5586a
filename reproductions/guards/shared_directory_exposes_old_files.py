"""Exits 1 if other users can read the files of an earlier release in a data directory that has the sticky bit or another owner.
With --control, the directories are ordinary ones."""
import pathlib, stat
from guards_support import *

OTHER_USER_ID = 65534

with Cluster("shared_directory", 17360, workers=1, log_servers=3) as cluster:
    for statement in ["CREATE USER dispatcher PASSWORD 'example password'", "CREATE TABLE notes (id int PRIMARY KEY, note text)",
                      "INSERT INTO notes SELECT i, repeat(md5(i::text), 300) FROM generate_series(1, 5000) i",
                      "CREATE MATERIALIZED VIEW note_count AS SELECT count(*) FROM notes"]:
        cluster.run_sql(statement)
    cluster.run_command("stop")
    root = pathlib.Path(cluster.directory)
    foreign_file = root / "nodes/log-0/file-of-other-program"
    foreign_file.touch()
    # Earlier releases created their files with the caller's umask.
    for path in filter(pathlib.Path.exists, [root, *root.rglob("*")]):
        path.chmod(0o755 if path.is_dir() else 0o644)
    directories = [root, *sorted(root.glob("nodes/*"))]
    for index, directory in enumerate([] if IS_CONTROL else directories):
        directory.chmod(0o777 if index % 2 else 0o1777)
        os.chown(directory, OTHER_USER_ID if index % 2 else -1, -1)
    # Without CAP_FOWNER, root cannot change the mode of another user's directory.
    subprocess.run(["setpriv", "--bounding-set", "-fowner", "--inh-caps", "-fowner", "bin/termflow", "cluster", "start", "--data-dir", root],
                   env=cluster.environment, check=True, capture_output=True)
    readable_files = sorted({str(path.relative_to(root)) for directory in directories for path in directory.rglob("*")
                             if all(parent.stat().st_mode & stat.S_IXOTH for parent in reversed(path.parents) if parent.is_relative_to(directory))
                             and path.is_file() and path.stat().st_mode & stat.S_IROTH})
expected = [str(foreign_file.relative_to(root))] * (not IS_CONTROL)
print(f"expected: readable_files={expected}\nactual:   readable_files={readable_files}")
sys.exit(readable_files != expected)
