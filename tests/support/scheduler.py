"""Replaces pytest's loop: forks a process for each job that the resource pool admits, and collects its reports."""

import multiprocessing
import multiprocessing.connection
import os
import re
import signal
import subprocess
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import pytest
from _pytest.runner import runtestprotocol

from clients_support import compile_kafka_tool, resolve_classpath, resolve_kafka_classpath
from debezium.servers import resolve_connect_classpath
from support import isolation
from support.jobs import Job, create_jobs
from support.machine_load import LoadSample
from support.resources import Allocation, ResourcePool
from support.verdicts import LOAD_PROPERTY, read_durations


class ReportSender:
    """A plugin of a job's process. It sends the reports of each test to the parent, which prints them."""

    def __init__(self, connection: Connection) -> None:
        self.connection = connection

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_protocol(self, item: pytest.Item, nextitem: pytest.Item | None) -> bool:
        serialize_report = item.config.hook.pytest_report_to_serializable
        start_sample = LoadSample.read_counters()
        reports = runtestprotocol(item, log=False, nextitem=nextitem)
        load = LoadSample.read_counters().describe_load_since(start_sample)
        reports[-1].user_properties.append((LOAD_PROPERTY, load))
        for report in reports:
            if report.failed:
                report.sections.append(("Machine load during the test", load))
        self.connection.send([serialize_report(config=item.config, report=report) for report in reports])
        return True


class JobProcess:
    def __init__(self, config: pytest.Config, job: Job, allocation: Allocation) -> None:
        self.config, self.job, self.allocation = config, job, allocation
        self.unreported_items = list(job.items)
        self.directory = isolation.create_job_directory()
        self.connection, child_connection = multiprocessing.Pipe(duplex=False)
        self.process = multiprocessing.get_context("fork").Process(target=self.run_items, args=[child_connection])
        self.process.start()
        child_connection.close()

    def run_items(self, connection: Connection) -> None:
        """Runs in the forked process."""
        isolation.isolate_process(self.directory, self.allocation.cores, self.job.uses_host_network)
        capture_manager: Any = self.config.pluginmanager.get_plugin("capturemanager")
        capture_manager.stop_global_capturing()  # The inherited capture files are those of every job.
        capture_manager.start_global_capturing()
        self.config.pluginmanager.register(ReportSender(connection))
        for item, next_item in zip(self.job.items, [*self.job.items[1:], None], strict=True):
            item.ihook.pytest_runtest_protocol(item=item, nextitem=next_item)

    def receive_reports(self) -> None:
        """Reports the next test, or fails all remaining tests if the process has exited."""
        try:
            messages = self.connection.recv()
        except EOFError:
            self.process.join()
            reason = f"the process of the test's job exited with status {self.process.exitcode}"
            while self.unreported_items:
                item = self.unreported_items[0]
                self.log_reports([pytest.TestReport(item.nodeid, item.location, {}, "failed", reason, "call")])
        else:
            deserialize_report = self.config.hook.pytest_report_from_serializable
            self.log_reports([deserialize_report(config=self.config, data=message) for message in messages])

    def log_reports(self, reports: list[pytest.TestReport]) -> None:
        item = self.unreported_items.pop(0)
        item.ihook.pytest_runtest_logstart(nodeid=item.nodeid, location=item.location)
        for report in reports:
            item.ihook.pytest_runtest_logreport(report=report)
        item.ihook.pytest_runtest_logfinish(nodeid=item.nodeid, location=item.location)

    def close(self) -> None:
        self.process.kill()
        self.process.join()
        self.process.close()
        self.connection.close()
        isolation.remove_job(self.directory)


def run_jobs(session: pytest.Session, pending_jobs: list[Job], pool: ResourcePool) -> None:
    processes: list[JobProcess] = []
    for signal_number in (signal.SIGHUP, signal.SIGTERM):  # The jobs' sessions receive neither.
        signal.signal(signal_number, signal.default_int_handler)
    try:
        while (pending_jobs or processes) and not (session.shouldfail or session.shouldstop):
            allocations = pool.allocate_in_order([job.demand for job in pending_jobs])
            for index, allocation in allocations.items():
                processes.append(JobProcess(session.config, pending_jobs[index], allocation))
            pending_jobs = [job for index, job in enumerate(pending_jobs) if index not in allocations]
            ready_connections = multiprocessing.connection.wait([process.connection for process in processes])
            for process in [process for process in processes if process.connection in ready_connections]:
                process.receive_reports()
                if not process.unreported_items:
                    processes.remove(process)
                    process.close()
                    pool.release(process.allocation)
    finally:
        for process in processes:
            process.close()


def prepare_programs() -> None:
    """Builds the changed sources and resolves the clients' libraries, which a job without a network cannot do."""
    subprocess.run(["bin/termflow", "--version"], check=True, stdout=subprocess.DEVNULL)
    resolve_kafka_classpath()
    compile_kafka_tool()
    resolve_connect_classpath()
    resolve_classpath("org.postgresql", "postgresql", re.findall(r"42\.7\.\d+", Path("pom.xml").read_text())[0])


@pytest.hookimpl(tryfirst=True)
def pytest_runtestloop(session: pytest.Session) -> bool | None:
    if session.config.option.collectonly or session.testsfailed or not session.items:
        return None
    root_directory = session.config.rootpath
    os.chdir(root_directory)
    prepare_programs()
    run_jobs(session, create_jobs(session.items, read_durations(root_directory)), ResourcePool.measure_machine())
    return True
