"""Decides which jobs may run at the same time, and on which cores."""

import math
import os
import re
import shutil
import tempfile
from dataclasses import dataclass
from pathlib import Path

# The JVMs size their thread pools by the cores that they see, and the tests' limits assume this many.
CORES_PER_GROUP = 4
MAX_DISK_HEAVY_JOB_COUNT = 4
# A job below this load mostly sleeps, so it may run beside timing jobs.
MIN_BUSY_CPU_LOAD = 1
USABLE_FRACTION = 0.8
GIGABYTE = 1 << 30


@dataclass(frozen=True)
class Demand:
    """The resources of a job. With a cpu_load of at least core_count, it has its cores to itself."""

    core_count: int = CORES_PER_GROUP
    cpu_load: float = 2
    memory_gigabytes: float = 4
    disk_gigabytes: float = 1
    is_timing: bool = False
    is_disk_heavy: bool = False

    @property
    def is_exclusive(self) -> bool:
        return self.is_timing or self.cpu_load >= self.core_count or self.core_count > CORES_PER_GROUP

    def is_disturbed_by(self, other: "Demand") -> bool:
        """Cores of its own do not isolate a job from the disk, the memory bus or the other threads of those cores."""
        if self.is_timing:
            return other.is_disk_heavy or (not other.is_timing and other.cpu_load >= MIN_BUSY_CPU_LOAD)
        return self.cpu_load >= self.core_count and not self.is_disk_heavy and other.is_disk_heavy


@dataclass(frozen=True, eq=False)
class Allocation:
    demand: Demand
    group_indexes: list[int]
    cores: list[int]


def read_memory_gigabytes() -> float:
    """Returns the available memory of the machine, or the limit of this process's control group if that is lower."""
    meminfo = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
    limits = [int(meminfo["MemAvailable:"]) << 10]
    for controller, group in re.findall(r"(?m)^\d+:(memory|):(.*)$", Path("/proc/self/cgroup").read_text()):
        path = Path(f"/sys/fs/cgroup/{controller}{group}") / ("memory.limit_in_bytes" if controller else "memory.max")
        if path.exists() and (text := path.read_text().strip()).isdigit():
            limits.append(int(text))
    return min(limits) / GIGABYTE


class ResourcePool:
    """Divides the cores into groups. A job takes whole groups, or shares one while their CPU loads fit in it.

    An idle pool admits any job, so a small machine runs every test, one at a time.
    """

    def __init__(self, cores: list[int], memory_gigabytes: float, disk_gigabytes: float) -> None:
        group_count = max(1, len(cores) // CORES_PER_GROUP)
        self.groups = [cores[index * CORES_PER_GROUP :][:CORES_PER_GROUP] for index in range(group_count)]
        self.memory_gigabytes = memory_gigabytes
        self.disk_gigabytes = disk_gigabytes
        self.allocations: list[Allocation] = []

    @classmethod
    def measure_machine(cls) -> "ResourcePool":
        disk_gigabytes = shutil.disk_usage(tempfile.gettempdir()).free / GIGABYTE
        cores = sorted(os.sched_getaffinity(0))
        return cls(cores, USABLE_FRACTION * read_memory_gigabytes(), USABLE_FRACTION * disk_gigabytes)

    def allocate_in_order(self, demands: list[Demand]) -> dict[int, Allocation]:
        """Admits each of demands that fits, and returns the allocations by index.

        Idle groups are reserved for the first demand that lacks only cores, so that smaller ones cannot starve it.
        """
        allocations = {}
        are_idle_groups_reserved = False
        for index, demand in enumerate(demands):
            if self.allocations and not self.has_capacity(demand):
                continue
            group_indexes = self.select_groups(demand, are_idle_groups_reserved)
            if not group_indexes:
                are_idle_groups_reserved = True
                continue
            cores = [core for group_index in group_indexes for core in self.groups[group_index]]
            allocations[index] = Allocation(demand, group_indexes, cores[: demand.core_count])
            self.allocations.append(allocations[index])
        return allocations

    def release(self, allocation: Allocation) -> None:
        self.allocations.remove(allocation)

    def has_capacity(self, demand: Demand) -> bool:
        running = [allocation.demand for allocation in self.allocations]
        demands = [*running, demand]
        return (
            sum(other.memory_gigabytes for other in demands) <= self.memory_gigabytes
            and sum(other.disk_gigabytes for other in demands) <= self.disk_gigabytes
            and sum(other.is_disk_heavy for other in demands) <= MAX_DISK_HEAVY_JOB_COUNT
            and not any(demand.is_disturbed_by(other) or other.is_disturbed_by(demand) for other in running)
        )

    def select_groups(self, demand: Demand, are_idle_groups_reserved: bool) -> list[int]:
        """Returns the indexes of the groups for demand, or an empty list."""
        loads = [0.0] * len(self.groups)
        for allocation in self.allocations:
            for index in allocation.group_indexes:
                loads[index] += math.inf if allocation.demand.is_exclusive else allocation.demand.cpu_load
        if not demand.is_exclusive:
            for index, load in enumerate(loads):
                if load > 0 and load + demand.cpu_load <= len(self.groups[index]):
                    return [index]
        idle_indexes = [] if are_idle_groups_reserved else [index for index, load in enumerate(loads) if load == 0]
        group_count = min(math.ceil(demand.core_count / CORES_PER_GROUP), len(self.groups))
        return idle_indexes[:group_count] if len(idle_indexes) >= group_count else []
