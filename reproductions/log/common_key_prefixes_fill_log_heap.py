"""Exits 1 if a log server's heap grows with a table whose long keys differ only at their end."""
from operator_support import *

run_main(lambda: measure_key_heap_growth_mib("rpad" if IS_CONTROL else "lpad") > 30)
