"""Writes the verdict and duration of each test to target/tests/verdicts.tsv, and maintains tests/durations.tsv."""

from pathlib import Path

import pytest

DURATIONS_PATH = "tests/durations.tsv"
VERDICTS_PATH = "target/tests/verdicts.tsv"
# A test that runs another runner attaches the (verdict, seconds, name) of that runner's tests under this name.
NESTED_VERDICTS_PROPERTY = "nested_verdicts"
LOAD_PROPERTY = "machine_load"
# A test attaches its measured values and their limits under this name, as text.
MEASUREMENT_PROPERTY = "measurement"


def read_durations(root_directory: Path) -> dict[str, float]:
    rows = (line.split("\t") for line in (root_directory / DURATIONS_PATH).read_text().splitlines())
    return {name: float(seconds) for seconds, name in rows}


def get_verdict(reports: list[pytest.TestReport]) -> str:
    if any(report.failed for report in reports):
        return "failed"
    if any(report.skipped for report in reports):
        return "open-bug" if any(hasattr(report, "wasxfail") for report in reports) else "skipped"
    return "passed"


class VerdictWriter:
    def __init__(self, config: pytest.Config) -> None:
        self.config = config
        self.path = config.rootpath / VERDICTS_PATH
        self.path.parent.mkdir(parents=True, exist_ok=True)
        self.path.write_text("")
        self.failures_path = self.path.with_name("failures.txt")
        self.failures_path.write_text("")
        self.reports: list[pytest.TestReport] = []
        self.durations: dict[str, float] = {}

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self.reports.append(report)
        if report.failed:  # pytest prints the reasons only at the end of the run.
            with self.failures_path.open("a") as file:
                print(f"== {report.nodeid}", report.longreprtext, report.capstdout, sep="\n", file=file)

    def pytest_runtest_logfinish(self, nodeid: str) -> None:
        reports, self.reports = self.reports, []
        verdict = get_verdict(reports)
        properties = dict(reports[-1].user_properties)
        details = [str(properties[name]) for name in (LOAD_PROPERTY, MEASUREMENT_PROPERTY) if name in properties]
        rows = [(verdict, sum(report.duration for report in reports), "\t".join([nodeid, *details]))]
        for name, value in reports[-1].user_properties:
            if name == NESTED_VERDICTS_PROPERTY and isinstance(value, list):
                rows += value
        with self.path.open("a") as file:
            file.writelines(f"{row_verdict}\t{seconds:.1f}\t{name}\n" for row_verdict, seconds, name in rows)
        if verdict in ("passed", "open-bug"):
            # The setup includes the start of the shared servers, which only the first test of a job pays.
            self.durations[nodeid] = sum(report.duration for report in reports if report.when != "setup")

    def pytest_terminal_summary(self, terminalreporter: pytest.TerminalReporter) -> None:
        terminalreporter.write_line(f"The verdict and duration of each test are in {self.path}")

    def pytest_sessionfinish(self) -> None:
        if self.config.getoption("--record-durations"):
            durations = read_durations(self.config.rootpath) | self.durations
            lines = [f"{seconds:.1f}\t{name}\n" for name, seconds in sorted(durations.items())]
            (self.config.rootpath / DURATIONS_PATH).write_text("".join(lines))


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--record-durations", action="store_true", help=f"update {DURATIONS_PATH} from this run")


def pytest_configure(config: pytest.Config) -> None:
    if not (config.option.collectonly or config.option.help):
        config.pluginmanager.register(VerdictWriter(config))
