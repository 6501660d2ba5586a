"""Exits 1 if a new INSERT without a write id is acknowledged and discarded, because it follows a repeat in one query."""
from operator_support import *


def has_bug():
    with Cluster("repeat_discards_next_write", 21500, workers=1) as cluster:
        cluster.run_sql("CREATE TABLE events (name text)")
        tags = []
        for attempt in (1, 2):
            statements = ["SET termflow.write_id = 'loader:1'", "INSERT INTO events VALUES ('order')", f"INSERT INTO events VALUES ('attempt {attempt}')"]
            with cluster.connect() as connection:
                for query in statements if IS_CONTROL else ["; ".join(statements)]:
                    try:
                        tag = connection.execute(query).set_result(-1).statusmessage
                    except psycopg.errors.InvalidParameterValue:
                        tag = "22023"
                tags.append(tag)
        expected = ["attempt 1", "order"] if tags == ["INSERT 0 1", "22023"] else ["attempt 1", "attempt 2", "order"]
        actual = [name for name, in cluster.run_sql("SELECT name FROM events ORDER BY name")]
        print(f"tags={tags} expected={expected} actual={actual}")
        return actual != expected


run_main(has_bug)
