"""Exits 1 if a valid query fails because a write that follows COMMENT is checked against the catalog from before it.

--control omits the first write, so nothing is checked speculatively.
"""
from operator_support import *


def has_bug():
    with Cluster("speculation_reads_comment", 17690, workers=1) as cluster:
        cluster.run_sql("CREATE TABLE migrations (note text NOT NULL); CREATE TABLE shipments (id int)")
        first_write = "" if IS_CONTROL else "INSERT INTO migrations VALUES ('start');"
        result = cluster.try_sql(f"{first_write} COMMENT ON TABLE shipments IS 'version 2';"
                                 "INSERT INTO migrations VALUES (obj_description('shipments'::regclass, 'pg_class'))")
        print(result)
        return str(result).startswith("ERROR")


run_main(has_bug)
