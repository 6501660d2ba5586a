"""Runs the scripts and .sql files of reproductions/, whose README describes their exit statuses and first lines."""

import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

import pytest

from support.verdicts import MEASUREMENT_PROPERTY

SCRIPT_DIRECTORY = Path(__file__).parents[2] / "reproductions"
RESOURCES = tomllib.loads(Path(__file__).with_name("resources.toml").read_text())
CLASS_BY_SCRIPT = {name: script_class for script_class, names in RESOURCES["classes"].items() for name in names}
CPU_LOAD_BY_CLASS = {"timing": 4, "exclusive": 4, "busy": 2, "replicated": 2, "small": 1.3, "shared": 1.3, "idle": 0.3}
# In a short run with few rows, the optimizing compiler only costs CPU time.
CLASSES_WITHOUT_OPTIMIZER = {"replicated", "small", "shared", "idle"}
TIMEOUT_SECONDS = 900
PRINTED_LINE_COUNT = 30
# A script ends with its expected and its actual values.
MEASUREMENT_LINE_COUNT = 2

EXPECTED_FAILURE = re.compile(
    r"(?:#|--) Expected failure: (?P<bug_ids>[A-Z0-9, -]+)(?P<intermittent>\(intermittent\))?"
)
CORE_COUNT = re.compile(r"^# Cores: (\d+)$", re.MULTILINE)
PLAIN_CLUSTER = re.compile(r'\bCluster\("[\w-]+", \d+, workers=([12])\)')
# A shared script that gains one of these gets servers of its own again.
PRIVATE_SERVER_USE = re.compile(r"kill_|signal|start_(node|all|broker)|\.directory|write_id|Cluster\((?s:.*)Cluster\(")


def get_name(script):
    return f"{script.parent.name}/{script.stem}"


def get_class(script):
    return CLASS_BY_SCRIPT.get(get_name(script), "shared" if script.suffix == ".sql" else "timing")


def find_shared_worker_count(script):
    """Returns the worker count of the shared cluster on which script can run, or None."""
    if script.suffix == ".sql":
        return 2
    source = script.read_text()
    match = PLAIN_CLUSTER.search(source)
    return int(match[1]) if get_class(script) == "shared" and match and not PRIVATE_SERVER_USE.search(source) else None


def list_marks(script):
    name, source = get_name(script), script.read_text()
    marks = [pytest.mark.timeout(TIMEOUT_SECONDS + 120), pytest.mark.cpu_load(CPU_LOAD_BY_CLASS[get_class(script)])]
    if get_class(script) == "timing":
        marks.append(pytest.mark.timing)
    if name in RESOURCES["disk_gigabytes"]:
        marks.append(pytest.mark.disk_heavy(RESOURCES["disk_gigabytes"][name]))
    if name in RESOURCES["memory_gigabytes"]:
        marks.append(pytest.mark.memory(RESOURCES["memory_gigabytes"][name]))
    if match := CORE_COUNT.search(source):
        marks.append(pytest.mark.cores(int(match[1])))
    if match := EXPECTED_FAILURE.match(source):
        marks.append(pytest.mark.open_bug(match["bug_ids"].strip(), is_intermittent=bool(match["intermittent"])))
    return marks


def list_parameters(is_shared):
    parameters = []
    for script in sorted([*SCRIPT_DIRECTORY.glob("*/*.py"), *SCRIPT_DIRECTORY.glob("*/*.sql")]):
        worker_count = find_shared_worker_count(script)
        if is_shared == (worker_count is not None):
            values = [script, worker_count] if is_shared else [script]
            parameters.append(pytest.param(*values, id=get_name(script), marks=list_marks(script)))
    return parameters


def run_script(arguments, environment, output_directory):
    """Raises an AssertionError if the script shows its bug, and fails the test otherwise if it does not pass."""
    output_path = output_directory / "output.log"
    with output_path.open("w") as output_file:
        try:
            status = subprocess.run(
                [sys.executable, "-B", "-u", *arguments],
                env={**os.environ, "PYTHONPATH": str(SCRIPT_DIRECTORY), **environment},
                stdin=subprocess.DEVNULL,
                stdout=output_file,
                stderr=output_file,
                timeout=TIMEOUT_SECONDS,
            ).returncode
        except subprocess.TimeoutExpired:
            status = None
    if status == 0:
        return
    copy_logs(Path(tempfile.gettempdir()), output_directory)
    output = output_path.read_text(errors="replace")
    print(*(line[:400] for line in output.splitlines()[-PRINTED_LINE_COUNT:]), sep="\n")
    if status is None:
        pytest.fail(f"the script has not ended within {TIMEOUT_SECONDS} s", pytrace=False)
    if status != 1 or "Traceback (most recent call last)" in output:
        pytest.fail(f"the script's setup failed, or it raised an exception: exit status {status}", pytrace=False)
    raise AssertionError("the script shows its bug")


def copy_logs(temporary_directory, output_directory):
    for pattern in ("termflow-reproductions/logs/*/*.log", "termflow-reproductions/data/*/logs/*.log"):
        for path in temporary_directory.glob(pattern):
            shutil.copyfile(path, output_directory / "-".join(path.relative_to(temporary_directory).parts[2:]))


def list_arguments(script, config):
    if script.suffix == ".sql":
        return [SCRIPT_DIRECTORY / "compare_sql_file.py", script]
    return [script, "--control"] if config.getoption("--control") else [script]


@pytest.mark.parametrize("script", list_parameters(is_shared=False))
def test_on_own_servers(script, output_directory, pytestconfig, record_property):
    node_options = "-XX:TieredStopAtLevel=1" if get_class(script) in CLASSES_WITHOUT_OPTIMIZER else ""
    run_script(list_arguments(script, pytestconfig), {"TERMFLOW_TEST_NODE_OPTIONS": node_options}, output_directory)
    if get_class(script) in ("timing", "exclusive"):
        lines = (output_directory / "output.log").read_text(errors="replace").splitlines()[-MEASUREMENT_LINE_COUNT:]
        record_property(MEASUREMENT_PROPERTY, " | ".join(" ".join(line.split())[:200] for line in lines))


@pytest.mark.parametrize(("script", "worker_count"), list_parameters(is_shared=True))
def test_on_shared_servers(script, cluster, output_directory, request):
    source, environment = script.read_text(), {"SHARED_CLUSTER_PORT": str(cluster.port)}
    if "KafkaBroker" in source:
        environment["SHARED_BROKER_PORT"] = str(request.getfixturevalue("kafka").port)
    if "PostgresServer" in source or script.suffix == ".sql":
        environment["SHARED_POSTGRES_PORT"] = str(request.getfixturevalue("postgres").info.port)
    launcher = Path(__file__).with_name("run_on_shared_servers.py")
    run_script([launcher, *list_arguments(script, request.config)], environment, output_directory)
