"""Runs `mvn verify`: Error Prone, the format check and the JUnit tests."""

import shutil
import subprocess
from pathlib import Path
from xml.etree import ElementTree

import pytest

from support.verdicts import NESTED_VERDICTS_PROPERTY

REPORT_DIRECTORIES = "termflow-*/target/surefire-reports"
PRINTED_LINE_COUNT = 40


def read_verdicts():
    verdicts = []
    for path in sorted(Path().glob(f"{REPORT_DIRECTORIES}/TEST-*.xml")):
        for case in ElementTree.parse(path).iter("testcase"):
            tags = {child.tag for child in case}
            verdict = "failed" if tags & {"failure", "error"} else "skipped" if "skipped" in tags else "passed"
            name = " ".join(f"{path.parts[0]}::{case.get('classname')}::{case.get('name')}".split())
            verdicts.append((verdict, float(case.get("time")), name))
    return verdicts


@pytest.mark.timing
@pytest.mark.host_network
@pytest.mark.cores(12)
@pytest.mark.memory(24)
@pytest.mark.timeout(3600)
def test_maven_verify(output_directory, record_property):
    for directory in Path().glob(REPORT_DIRECTORIES):
        shutil.rmtree(directory)
    log_path = output_directory / "maven.log"
    with log_path.open("w") as log_file:
        # Without maven.test.failure.ignore, one failure would skip the tests of all later modules.
        command = ["mvn", "-B", "-Dmaven.test.failure.ignore", "verify"]
        status = subprocess.run(command, stdout=log_file, stderr=log_file).returncode
    verdicts = read_verdicts()
    record_property(NESTED_VERDICTS_PROPERTY, verdicts)
    failed_names = [name for verdict, _, name in verdicts if verdict == "failed"]
    if status != 0 or failed_names:
        error_lines = [line[:400] for line in log_path.read_text(errors="replace").splitlines() if "ERROR" in line[:12]]
        pytest.fail("\n".join([f"Maven exited with {status}", *failed_names, *error_lines[:PRINTED_LINE_COUNT]]), False)
    assert verdicts, "Maven ran no test"
