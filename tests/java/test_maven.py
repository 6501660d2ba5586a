"""Runs what `mvn verify` runs, as several jobs."""

import os
import re

import pytest

from java.maven import QUICK_OPTIONS, list_suites, run_maven

SUITES = list_suites()
SUITES_WITHOUT_TIMING = re.compile(r"testkit/(differential/|format/|FormattingTest|ModuleDependencyTest)")


@pytest.mark.host_network
@pytest.mark.cores(8)
@pytest.mark.memory(20)
@pytest.mark.timeout(5400)
def test_build_and_deterministic_junit_tests(output_directory, tmp_path, record_property):
    excludes_path = tmp_path / "excludes.txt"
    excludes_path.write_text("".join(f"{name}.java\n" for _, names in SUITES.values() for name in names))
    arguments = ["-T0.5C", f"-Dsurefire.excludesFile={excludes_path}", "verify"]
    run_maven(arguments, ["termflow-*/target/surefire-reports/TEST-*.xml"], output_directory, record_property)


@pytest.mark.memory(8)
@pytest.mark.parametrize(
    "name",
    [pytest.param(name, marks=[] if SUITES_WITHOUT_TIMING.match(name) else pytest.mark.timing) for name in SUITES],
)
def test_junit_suite(name, output_directory, record_property):
    module, class_names = SUITES[name]
    # The skipped compile phase writes nothing, but makes Maven use the classes that compile_suites has written.
    arguments = ["-o", *QUICK_OPTIONS, "-pl", module, "-am", "-Dmaven.main.skip", "-Dmaven.resources.skip", "compile"]
    arguments += ["surefire:test", "-Dtest=" + ",".join(class_names), f"-DtempDir=surefire-{os.getpid()}"]
    report_directory = f"{module}/target/quick/surefire-reports"
    report_patterns = [f"{report_directory}/TEST-{class_name.replace('/', '.')}*.xml" for class_name in class_names]
    run_maven(arguments, report_patterns, output_directory, record_property)
