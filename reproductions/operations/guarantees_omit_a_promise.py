"""Exits 1 if docs/reference/guarantees.md does not list each of the promises P1 to P7 with its tests."""
import re, sys
from pathlib import Path

listed = set(re.findall(r"(?m)^\| (P\d) \|.*Test`", Path("docs/reference/guarantees.md").read_text()))
missing = sorted({f"P{number}" for number in range(1, 8)} - listed)
print(f"promises without a test: {missing}")
sys.exit(bool(missing))
