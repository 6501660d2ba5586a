"""A window function whose argument or sort column has 240 MB in one partition does not spill on a worker of 256 MB (MEM-3).

With --control the rows are narrow.
"""
from window_of_wide_rows_exhausts_heap import has_bug, run_main

run_main(lambda: has_bug("max(body) OVER (ORDER BY id DESC) > 'f' AS result", True)
         or has_bug("rank() OVER (ORDER BY body) > 1 AND lag(body) OVER (ORDER BY body) < body AS result", True))
