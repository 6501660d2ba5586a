"""Exits 1 if the only coordinator accepts a copy that has a table whose drop it acknowledged while the log server was down."""
from log_support import *

sys.exit(loses_catalog_change("coordinator_copy_with_dropped_table", 17750, "DROP TABLE earlier", []))
