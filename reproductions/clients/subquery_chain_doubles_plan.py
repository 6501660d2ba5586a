"""Exits 1 if a COALESCE of 12 correlated subqueries over 5 rows fails, as a query or as a view.

With --control the subqueries multiply instead of dividing, so they need no guard.
With --restore, the view is instead restored from a backup of the release in TERMFLOW_SECOND_RELEASE.
"""
import contextlib, sys
from harness import *
from clients_support import *

OPERATOR = "*" if IS_CONTROL else "/"
SUBQUERIES = ", ".join(f"(SELECT price {OPERATOR} quantity FROM prices p WHERE p.sku = o.sku AND tier = {tier})" for tier in range(12))
QUERY = f"SELECT id, coalesce({SUBQUERIES}) FROM orders o"
EXPECTED_ROWS = [(1, 10), (2, 30), (3, None)]


def create_tables(cluster):
    cluster.run_sql("CREATE TABLE orders (id int PRIMARY KEY, sku int, quantity int)")
    cluster.run_sql("CREATE TABLE prices (sku int, tier int, price int)")
    cluster.run_sql("INSERT INTO orders VALUES (1, 1, 1), (2, 2, 1), (3, 3, 1)")
    cluster.run_sql("INSERT INTO prices VALUES (1, 1, 10), (2, 3, 30)")


def run_tool(command, directory):
    return subprocess.run(["bin/termflow", command, directory + "/backup", "--frontend", "127.0.0.1:17840"])


with exit_on_setup_failure(), tempfile.TemporaryDirectory() as directory:
    if "--restore" in sys.argv:
        with contextlib.chdir(os.environ["TERMFLOW_SECOND_RELEASE"]), Cluster("subquery_chain", 17840, workers=2) as cluster:
            create_tables(cluster)
            cluster.run_sql(f"CREATE MATERIALIZED VIEW unit_prices AS {QUERY}")
            run_tool("backup", directory).check_returncode()
    with Cluster("subquery_chain", 17840, workers=2) as cluster:
        results = []
        if "--restore" in sys.argv:
            print("restore exit status:", run_tool("restore", directory).returncode)
            print("restored orders:", cluster.try_sql("SELECT count(*) FROM orders"))
        else:
            create_tables(cluster)
            results.append(cluster.try_sql(QUERY + " ORDER BY id"))
            print(cluster.try_sql(f"CREATE MATERIALIZED VIEW unit_prices AS {QUERY}"))
        results.append(cluster.try_sql("SELECT * FROM unit_prices ORDER BY id"))
print(f"expected={EXPECTED_ROWS} results={results}")
sys.exit(any(result != EXPECTED_ROWS for result in results))
