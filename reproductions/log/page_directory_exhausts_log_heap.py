"""Exits 1 if a log server's heap grows with a table whose long keys differ at their start."""
from operator_support import *

run_main(lambda: measure_key_heap_growth_mib("rpad") > 30)
