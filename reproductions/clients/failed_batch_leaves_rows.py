# Expected failure: WRONG-6
"""Exits 1 if a multi-statement query, executemany or JDBC batch that fails halfway leaves rows that PostgreSQL does not."""
import asyncio, sys
import asyncpg
from harness import *
from clients_support import *

ROWS = [(1, 10), (2, 20), (3, 30 if IS_CONTROL else None), (4, 40)]
JDBC_SOURCE = """
import java.sql.*;
public class Batch {
  public static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection(arguments[0]);
        PreparedStatement insert = connection.prepareStatement("INSERT INTO " + arguments[1] + " VALUES (?, ?)")) {
      for (int id = 1; id <= 4; id++) {
        insert.setInt(1, id);
        insert.setObject(2, id == 3 && arguments[2].equals("False") ? null : 10 * id, Types.INTEGER);
        insert.addBatch();
      }
      insert.executeBatch();
    } catch (BatchUpdateException failure) {
      System.out.println("  update counts: " + java.util.Arrays.toString(failure.getUpdateCounts()));
    }
  }
}
"""

def run_multi_statement_query(port, table):
    with connect_to_port(port) as connection:
        connection.execute(";".join(f"INSERT INTO {table} VALUES ({key}, {amount or 'NULL'})" for key, amount in ROWS))

def run_psycopg_executemany(port, table):
    with connect_to_port(port) as connection:
        connection.cursor().executemany(f"INSERT INTO {table} VALUES (%s, %s)", ROWS)

def run_asyncpg_executemany(port, table):
    async def execute_batch():
        connection = await asyncpg.connect(host="127.0.0.1", port=port, user="termflow", database="termflow", ssl=False)
        try:
            await connection.executemany(f"INSERT INTO {table} VALUES ($1, $2)", ROWS)
        finally:
            await connection.close()
    asyncio.run(execute_batch())

def run_jdbc_batch(port, table):
    subprocess.run([find_java(), "-cp", classpath, f"{directory}/Batch.java",
                    f"jdbc:postgresql://127.0.0.1:{port}/termflow?user=termflow&sslmode=disable", table, str(IS_CONTROL)], check=True)

def run_query_ending_in_rollback(port, table):
    with connect_to_port(port) as connection:
        connection.execute(f"INSERT INTO {table} VALUES (1, 10); BEGIN; INSERT INTO {table} VALUES (2, 20); " + ("COMMIT" if IS_CONTROL else "ROLLBACK"))

def get_remaining_ids(port, table, key, operation):
    with connect_to_port(port) as connection:
        connection.execute(f"CREATE TABLE {table} (id int {key}, amount int NOT NULL)")
        with contextlib.suppress(psycopg.errors.NotNullViolation, asyncpg.NotNullViolationError):
            operation(port, table)
        return [row[0] for row in connection.execute(f"SELECT id FROM {table} ORDER BY id")]

with (exit_on_setup_failure(), tempfile.TemporaryDirectory() as directory, PostgresServer(17449) as postgres,
      Cluster("failed_batch", 17440, workers=1) as cluster):
    classpath = resolve_classpath("org.postgresql", "postgresql", re.search(r"42\.7\.\d+", open("pom.xml").read())[0])
    with open(f"{directory}/Batch.java", "w") as source:
        source.write(JDBC_SOURCE)
    mismatch_count = 0
    for key in ["", "PRIMARY KEY"]:
        for operation in [run_multi_statement_query, run_psycopg_executemany, run_asyncpg_executemany, run_jdbc_batch, run_query_ending_in_rollback]:
            table = f"{operation.__name__}_{len(key)}"
            expected, actual = (get_remaining_ids(port, table, key, operation) for port in (postgres.port, cluster.port))
            print(f"{operation.__name__}, {key or 'append-only'}: expected={expected} actual={actual}")
            mismatch_count += expected != actual
sys.exit(mismatch_count > 0)
