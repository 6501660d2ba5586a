# Expected failure: PROMISE-4
"""Exits 1 if, after ADD COLUMN, a cached statement of pgJDBC or asyncpg fails where the driver recovers on PostgreSQL."""
import asyncio, sys
import asyncpg
from harness import *
from clients_support import *

CHANGE = "COMMENT ON TABLE {} IS 'unchanged'" if IS_CONTROL else "ALTER TABLE {} ADD COLUMN source text"
JDBC_SOURCE = """
import java.sql.*;
public class Writer {
  public static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection(arguments[0]); Connection other = DriverManager.getConnection(arguments[0])) {
      other.createStatement().execute("CREATE TABLE jdbc_events (id int)");
      for (int id = 0; id < 20; id++) {
        if (id == 10) other.createStatement().execute(arguments[1]);
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO jdbc_events (id) VALUES (?)", Statement.RETURN_GENERATED_KEYS)) {
          insert.setInt(1, id);
          insert.executeUpdate();
        } catch (SQLException failure) {
          System.out.println(failure.getSQLState());
        }
      }
    }
  }
}
"""

def list_jdbc_errors(port):
    url = f"jdbc:postgresql://127.0.0.1:{port}/termflow?user=termflow&sslmode=disable"
    return subprocess.run([find_java(), "-cp", classpath, f"{directory}/Writer.java", url, CHANGE.format("jdbc_events")],
                          check=True, stdout=subprocess.PIPE, text=True).stdout.split()

def list_asyncpg_errors(port):
    async def run_queries():
        connection, other = [await asyncpg.connect(host="127.0.0.1", port=port, user="termflow", database="termflow", ssl=False) for _ in range(2)]
        await other.execute("CREATE TABLE asyncpg_events (id int)")
        errors = []
        for index in range(20):
            if index == 10:
                await other.execute(CHANGE.format("asyncpg_events"))
            try:
                await connection.fetch("SELECT * FROM asyncpg_events WHERE id = $1", index)
            except asyncpg.PostgresError as error:
                errors.append(error.sqlstate)
        await connection.close()
        await other.close()
        return errors
    return asyncio.run(run_queries())

with (exit_on_setup_failure(), tempfile.TemporaryDirectory() as directory, PostgresServer(17579) as postgres,
      Cluster("cached_statement", 17570, workers=1) as cluster):
    classpath = resolve_classpath("org.postgresql", "postgresql", re.search(r"42\.7\.\d+", open("pom.xml").read())[0])
    with open(f"{directory}/Writer.java", "w") as source:
        source.write(JDBC_SOURCE)
    mismatch_count = 0
    for operation in [list_jdbc_errors, list_asyncpg_errors]:
        expected, actual = operation(postgres.port), operation(cluster.port)
        print(f"{operation.__name__}, 10 executions after the change: expected={expected} actual={actual}")
        mismatch_count += expected != actual
sys.exit(mismatch_count > 0)
