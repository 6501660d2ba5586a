"""Groups the collected tests into jobs, and orders the jobs. A job is one process that runs its tests in sequence."""

from dataclasses import astuple, dataclass

import pytest

from support.resources import CORES_PER_GROUP, MIN_BUSY_CPU_LOAD, Demand

SHARED_SERVER_FIXTURES = {"shared_clusters", "kafka", "postgres_server"}
PRIVATE_SERVER_FIXTURE = "private_ports"
# These fixtures outlive a test, but are cheap to create again.
RELEASE_FIXTURES = {"first_release", "second_release", "third_release", "fourth_release"}
STATELESS_FIXTURES = {*RELEASE_FIXTURES, "tmp_path_factory", "pytestconfig"}

DEFAULT_SECONDS = 30
DEFAULT_SHARED_SECONDS = 2
# Starting the shared servers takes about 10 s for each job.
SHARED_JOB_SECONDS = 45
# A job of this duration would prolong the run if it waited for the disk-heavy tests.
LONG_JOB_SECONDS = 280
# The static checks take less, and their failures should show early.
SHORT_JOB_SECONDS = 2


@dataclass
class Job:
    items: list[pytest.Item]
    demand: Demand
    expected_seconds: float
    uses_host_network: bool

    def add_job(self, other: "Job") -> None:
        self.items += other.items
        self.demand = Demand(*map(max, astuple(self.demand), astuple(other.demand)))
        self.expected_seconds += other.expected_seconds


def read_demand(item: pytest.Item) -> Demand:
    def get_argument(marker_name: str, default: float) -> float:
        marker = item.get_closest_marker(marker_name)
        return float(next(iter([*marker.args, *marker.kwargs.values()]), default)) if marker else default

    is_disk_heavy = item.get_closest_marker("disk_heavy") is not None
    return Demand(
        core_count=int(get_argument("cores", Demand.core_count)),
        cpu_load=get_argument("cpu_load", Demand.cpu_load),
        memory_gigabytes=get_argument("memory", Demand.memory_gigabytes),
        disk_gigabytes=get_argument("disk_heavy", 2) if is_disk_heavy else Demand.disk_gigabytes,
        is_timing=item.get_closest_marker("timing") is not None,
        is_disk_heavy=is_disk_heavy,
    )


def list_long_lived_fixtures(item: pytest.Item) -> set[str]:
    """Returns the fixtures of item that later tests in the same process can reuse."""
    definitions = item._fixtureinfo.name2fixturedefs if isinstance(item, pytest.Function) else {}
    return {name for name, overrides in definitions.items() if overrides[-1].scope != "function"} - STATELESS_FIXTURES


def create_jobs(items: list[pytest.Item], recorded_seconds: dict[str, float]) -> list[Job]:
    """Returns the jobs in the order in which they should start."""
    jobs: list[Job] = []
    open_jobs: dict[object, Job] = {}
    for item in items:
        fixture_names = list_long_lived_fixtures(item)
        is_shared = bool(fixture_names) and PRIVATE_SERVER_FIXTURE not in getattr(item, "fixturenames", ())
        seconds = recorded_seconds.get(item.nodeid, DEFAULT_SHARED_SECONDS if is_shared else DEFAULT_SECONDS)
        job = Job([item], read_demand(item), seconds, item.get_closest_marker("host_network") is not None)
        if fixture_names - SHARED_SERVER_FIXTURES:
            key: object = item.path  # The fixture of a module is created once.
        elif is_shared:
            key = job.demand
            if key in open_jobs and open_jobs[key].expected_seconds >= SHARED_JOB_SECONDS:
                del open_jobs[key]
        else:
            key = item
        if key in open_jobs:
            open_jobs[key].add_job(job)
        else:
            open_jobs[key] = job
            jobs.append(job)
    return sorted(jobs, key=get_start_order)


def get_start_order(job: Job) -> tuple[int, float]:
    """Kinds that exclude each other start together, the longest job first. The pool skips what cannot start yet."""
    seconds, demand = job.expected_seconds, job.demand
    is_idle = demand.cpu_load < MIN_BUSY_CPU_LOAD
    is_urgent = seconds >= LONG_JOB_SECONDS or seconds < SHORT_JOB_SECONDS
    kinds = [is_idle, demand.is_timing, is_urgent and not demand.is_exclusive, demand.core_count > CORES_PER_GROUP]
    return [*kinds, demand.is_disk_heavy, True].index(True), -seconds
