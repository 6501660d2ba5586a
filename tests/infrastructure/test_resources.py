"""Checks which jobs the resource pool runs together."""

import pytest

from support.resources import MAX_DISK_HEAVY_JOB_COUNT, Demand, ResourcePool

pytestmark = pytest.mark.cpu_load(0.3)

TIMING = Demand(is_timing=True)
IDLE = Demand(cpu_load=0.3)
DISK_HEAVY = Demand(is_disk_heavy=True)


def allocate_cores(pool, demands):
    return {index: allocation.cores for index, allocation in pool.allocate_in_order(demands).items()}


def create_pool(core_count, memory_gigabytes=100, disk_gigabytes=100):
    return ResourcePool(list(range(core_count)), memory_gigabytes, disk_gigabytes)


def test_timing_job_shares_no_core():
    cores = allocate_cores(create_pool(8), [IDLE, TIMING, IDLE, IDLE, TIMING])
    assert cores == {0: [0, 1, 2, 3], 1: [4, 5, 6, 7], 2: [0, 1, 2, 3], 3: [0, 1, 2, 3]}


def test_timing_job_has_no_busy_neighbor():
    assert list(allocate_cores(create_pool(32), [TIMING, Demand(), Demand(core_count=8), IDLE, TIMING])) == [0, 3, 4]
    assert list(allocate_cores(create_pool(32), [Demand(), TIMING])) == [0]


def test_saturating_job_has_no_disk_heavy_neighbor():
    assert list(allocate_cores(create_pool(32), [Demand(cpu_load=4), DISK_HEAVY, Demand()])) == [0, 2]
    assert list(allocate_cores(create_pool(32), [DISK_HEAVY, Demand(cpu_load=4), Demand()])) == [0, 2]


def test_timing_and_disk_heavy_jobs_exclude_each_other():
    assert list(allocate_cores(create_pool(32), [TIMING, DISK_HEAVY, TIMING])) == [0, 2]
    assert list(allocate_cores(create_pool(32), [DISK_HEAVY, TIMING, DISK_HEAVY])) == [0, 2]


def test_memory_and_disk_limit_admission():
    assert len(allocate_cores(create_pool(32, memory_gigabytes=9), [Demand()] * 9)) == 2
    assert len(allocate_cores(create_pool(32, disk_gigabytes=3), [Demand()] * 9)) == 3
    assert len(allocate_cores(create_pool(32), [DISK_HEAVY] * 9)) == MAX_DISK_HEAVY_JOB_COUNT


def test_small_jobs_do_not_take_groups_that_large_job_waits_for():
    assert list(allocate_cores(create_pool(12), [Demand(cpu_load=4), Demand(core_count=12), Demand()])) == [0]


def test_two_cores_run_every_job_in_sequence():
    pool = create_pool(2, memory_gigabytes=1)
    demands = [Demand(core_count=12, memory_gigabytes=16), TIMING, Demand()]
    for index in range(len(demands)):
        [allocation] = pool.allocate_in_order(demands[index:]).values()
        assert (allocation.demand, allocation.cores) == (demands[index], [0, 1])
        pool.release(allocation)
