"""Runs Maven, and divides the JUnit tests between `mvn verify` and jobs of their own."""

import subprocess
from pathlib import Path
from xml.etree import ElementTree

import pytest

from support.verdicts import NESTED_VERDICTS_PROPERTY

ROOT_DIRECTORY = Path(__file__).parents[2]
# The tests of these modules wait for real timers or processes, so they must not run beside CPU-bound tests.
MODULES_WITH_ONE_JOB = ["termflow-cli", "termflow-consensus", "termflow-frontend", "termflow-transport"]
MODULES_WITH_JOB_PER_CLASS = ["termflow-kafka-tests", "termflow-testkit"]
QUICK_OPTIONS = ["-Pquick", "-Dmaven.test.skip=false"]
PRINTED_LINE_COUNT = 30


def list_test_classes(module):
    """Returns paths such as io/termflow/testkit/BackupTest, without the simulations, which read no real clock."""
    directory = ROOT_DIRECTORY / module / "src/test/java"
    paths = [path for path in sorted(directory.rglob("*Test.java")) if path.parent.name != "simulation"]
    return [str(path.relative_to(directory).with_suffix("")) for path in paths]


def list_suites():
    """Returns the module and the classes of each job beside `mvn verify`, by name."""
    suites = {module: (module, list_test_classes(module)) for module in MODULES_WITH_ONE_JOB}
    for module in MODULES_WITH_JOB_PER_CLASS:
        suites |= {name.removeprefix("io/termflow/"): (module, [name]) for name in list_test_classes(module)}
    return suites


def compile_suites():
    """Compiles into target/quick. Running one test also downloads Surefire's provider for the offline jobs."""
    modules = ",".join(MODULES_WITH_ONE_JOB + MODULES_WITH_JOB_PER_CLASS)
    command = ["mvn", "-B", "-q", "-T1C", *QUICK_OPTIONS, "-pl", modules, "-am", "test", "-Dtest=BudgetTest"]
    command.append("-Derrorprone.options=-XepDisableAllChecks")  # `mvn verify` runs them.
    result = subprocess.run(command, cwd=ROOT_DIRECTORY, capture_output=True, text=True)
    if result.returncode != 0:
        pytest.exit(f"the compilation failed:\n{result.stdout}", pytest.ExitCode.TESTS_FAILED)


def read_verdicts(report_paths):
    verdicts = []
    for path in report_paths:
        for case in ElementTree.parse(path).iter("testcase"):
            tags = {child.tag for child in case}
            verdict = "failed" if tags & {"failure", "error"} else "skipped" if "skipped" in tags else "passed"
            name = " ".join(f"junit::{case.get('classname')}::{case.get('name')}".split())
            verdicts.append((verdict, float(case.get("time")), name))
    return verdicts


def run_maven(arguments, report_patterns, output_directory, record_property):
    """Fails unless Maven succeeds, and the reports that it writes to report_patterns have tests and no failure."""

    def list_reports():
        return sorted(path for pattern in report_patterns for path in ROOT_DIRECTORY.glob(pattern))

    for path in list_reports():
        path.unlink()
    log_path = output_directory / "maven.log"
    with log_path.open("w") as log_file:
        # Otherwise one failure would skip the tests of all later modules.
        command = ["mvn", "-B", "-Dmaven.test.failure.ignore", *arguments]
        status = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file).returncode
    verdicts = read_verdicts(list_reports())
    record_property(NESTED_VERDICTS_PROPERTY, verdicts)
    failed_names = [name for verdict, _, name in verdicts if verdict == "failed"]
    error_lines = [line[:400] for line in log_path.read_text(errors="replace").splitlines() if "[ERROR]" in line[:12]]
    if status != 0 or failed_names or error_lines or not verdicts:
        summary = f"Maven exited with {status} after {len(verdicts)} tests"
        pytest.fail("\n".join([summary, *failed_names, *error_lines[:PRINTED_LINE_COUNT]]), pytrace=False)
