"""Exits 1 if the only coordinator accepts a copy that lacks a table whose creation it acknowledged while the log server was down."""
from log_support import *

sys.exit(loses_catalog_change("coordinator_copy_during_outage", 17740, "CREATE TABLE later (id int)", [("earlier",), ("later",)]))
