# Expected failure: SECURITY-2
"""Exits 1 if a session of a dropped role still runs SET on a frontend other than the one that dropped the role."""
from guards_support import *

with Cluster("dropped_role", 17350, workers=1, frontends=2) as cluster:
    create_read_only_role(cluster)
    with connect_read_only(cluster, 0 if IS_CONTROL else 1) as connection:
        cluster.run_sql("DROP ROLE dispatcher")
        try:
            result = connection.execute("SET TimeZone = 'UTC'").statusmessage
        except psycopg.Error as error:
            result = f"ERROR {error.sqlstate}"
print(f"expected: ERROR 42501\nactual:   {result}")
sys.exit(result == "SET")
