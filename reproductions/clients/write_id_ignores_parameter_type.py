"""Exits 1 if a write id that is reused with the parameter true instead of 1 reports success and stores nothing.

With --control the second parameter is 2.
"""

import sys
import uuid

import psycopg

from harness import Cluster
from recovery_support import IS_CONTROL

with Cluster("parameter_type", 17800, workers=1) as cluster, cluster.connect() as connection:
    connection.execute("CREATE TABLE settings (value text)")
    write_id, outcomes = f"{uuid.uuid4()}:1", []
    for value in (1, 2 if IS_CONTROL else True):
        connection.execute(f"SET termflow.write_id = '{write_id}'")
        try:
            outcomes.append(connection.execute("INSERT INTO settings VALUES (%s::text)", (value,)).statusmessage)
        except psycopg.Error as error:
            outcomes.append(error.sqlstate)
    rows = connection.execute("TABLE settings").fetchall()
print(f"expected: the outcomes ['INSERT 0 1', '22023']\nactual:   the outcomes {outcomes}, and the rows {rows}")
sys.exit(outcomes != ["INSERT 0 1", "22023"])
