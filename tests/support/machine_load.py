"""Measures how much of a test's time the machine's host and the disk took away."""

import os
import time
from dataclasses import dataclass
from pathlib import Path

STEAL_FIELD_INDEX = 8
IO_PRESSURE_PATH = Path("/proc/pressure/io")


@dataclass(frozen=True)
class LoadSample:
    """Counters since the boot. steal_seconds is the average of the cores that this process may use."""

    monotonic_seconds: float
    steal_seconds: float
    io_stall_seconds: float

    @classmethod
    def read_counters(cls) -> "LoadSample":
        core_names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
        steal_ticks = sum(int(row[STEAL_FIELD_INDEX]) for row in rows if row[0] in core_names)
        pressure = IO_PRESSURE_PATH.read_text() if IO_PRESSURE_PATH.exists() else "total=0"
        stall_micros = int(pressure.split("total=")[1].split()[0])
        return cls(time.monotonic(), steal_ticks / os.sysconf("SC_CLK_TCK") / len(core_names), stall_micros / 1e6)

    def describe_load_since(self, start: "LoadSample") -> str:
        seconds = self.monotonic_seconds - start.monotonic_seconds
        steal_share = (self.steal_seconds - start.steal_seconds) / seconds
        stall_share = (self.io_stall_seconds - start.io_stall_seconds) / seconds
        return f"steal {steal_share:.0%}, I/O stalls {stall_share:.0%}"
