package io.termflow.sql.binder;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.plan.Expression;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.AccessStatement.CreateRole;
import io.termflow.sql.ast.AccessStatement.RoleOptions;
import io.termflow.sql.ast.UtilityStatement;
import io.termflow.sql.ast.UtilityStatement.Begin;
import io.termflow.sql.ast.UtilityStatement.SetVariable;
import io.termflow.sql.ast.UtilityStatement.ShowVariable;
import io.termflow.sql.ast.UtilityStatement.TransactionModes;
import io.termflow.sql.binder.BoundStatement.ConstantRows;
import io.termflow.sql.binder.BoundStatement.CopyFrom;
import io.termflow.sql.binder.BoundStatement.CreateTable;
import io.termflow.sql.binder.BoundStatement.CreateView;
import io.termflow.sql.binder.BoundStatement.ExpressionRows;
import io.termflow.sql.binder.BoundStatement.Insert;
import io.termflow.sql.binder.BoundStatement.Utility;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StatementBindingTest {
  static final String VALID_STATEMENTS =
      """
      CREATE TABLE IF NOT EXISTS n (p int, q text NOT NULL DEFAULT 'x' COLLATE "C", CONSTRAINT c PRIMARY KEY (q, p))
      CREATE TABLE n (p timestamptz DEFAULT now()) WITH (partitions = 8, retention = '1 hour')
      CREATE MATERIALIZED VIEW n (p) WITH (parallelism = 2) AS SELECT a FROM t WITH DATA
      ALTER TABLE IF EXISTS t SET (retention = 'unlimited')
      ALTER TABLE t RESET (retention)
      ALTER MATERIALIZED VIEW "m" RESET
      ALTER MATERIALIZED VIEW m SET (parallelism = 3)
      DROP TABLE IF EXISTS t, missing CASCADE
      DROP MATERIALIZED VIEW m RESTRICT
      COPY t (a, c) FROM STDIN (FORMAT csv, HEADER match, DELIMITER ';', NULL 'x', FORCE_NULL (c), ENCODING 'utf8')
      COPY t TO STDOUT WITH CSV HEADER QUOTE AS '#' FORCE QUOTE *
      COPY t FROM STDIN BINARY
      COPY t FROM STDIN (FORMAT binary)
      COPY (SELECT 1) TO STDOUT
      COPY (SUBSCRIBE m FROM EPOCH 5) TO STDOUT
      CALL termflow.hold_channels('m', 1000000)
      EXPLAIN (COSTS off) SELECT 1
      EXPLAIN (SELECT 1)
      EXPLAIN MATERIALIZED VIEW m
      EXPLAIN CREATE MATERIALIZED VIEW n AS TABLE t
      SET termflow.write_id = 'check:1'
      SET LOCAL TIME ZONE 'UTC'
      SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED
      RESET ALL
      SHOW TRANSACTION ISOLATION LEVEL
      START TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY
      END WORK
      ABORT
      DEALLOCATE PREPARE ALL
      DISCARD ALL
      FLUSH
      CREATE USER alice WITH ENCRYPTED PASSWORD 'secret' NOSUPERUSER
      ALTER ROLE alice PASSWORD NULL
      DROP ROLE IF EXISTS alice, bob
      """;

  private final TestCatalog catalog = TestCatalog.createWithTestSchema();

  @Test
  void acceptsEveryKindOfStatement() {
    assertEquals(
        13,
        VALID_STATEMENTS
            .lines()
            .map(sql -> catalog.bindSql(sql).statement().getClass())
            .distinct()
            .count());
  }

  @Test
  void bindsTableDefinitions() {
    Relation.Table keyed =
        bindAs(
                CreateTable.class,
                "CREATE TABLE n (p int, q numeric(5,2) DEFAULT 1.5, r text, PRIMARY KEY (r, p))")
            .table();
    assertEquals(List.of(2, 0), keyed.primaryKey());
    assertEquals(
        List.of(true, false, true),
        keyed.columns().stream().map(Relation.ColumnDefinition::isNotNull).toList());
    assertEquals(
        new Expression.Literal(Value.of(150), DataType.ofNumeric(5, 2)),
        keyed.columns().get(1).defaultValue());
    assertEquals(1, keyed.partitionCount());
    assertEquals(-1, keyed.retentionMillis());
    Relation.Table stream =
        bindAs(CreateTable.class, "CREATE TABLE n (p int) WITH (retention = '1 day 1 second')")
            .table();
    assertEquals(4, stream.partitionCount());
    assertEquals(86_401_000, stream.retentionMillis());
  }

  @Test
  void keepsTheQueryTextOfAView() {
    CreateView view =
        bindAs(
            CreateView.class,
            "CREATE MATERIALIZED VIEW n (p) WITH (parallelism = 2) AS  VALUES (1, 'x') ; ");
    assertEquals("VALUES (1, 'x')", view.queryText());
    assertEquals(List.of("p", "column2"), view.query().columnNames());
    assertEquals(2, view.parallelism());
  }

  @Test
  void convertsConstantRowsAsTheGeneralPathDoes() {
    String insert =
        "INSERT INTO t (a, c, d, e, f, h, v) VALUES (2.5, 7, 1.005, -0.0, 'yes', DATE '2020-01-02', 'x  '), (-3, 'é', '2', 1e-3, false, DEFAULT, NULL)";
    Batch constants = ((ConstantRows) bindAs(Insert.class, insert).source()).rows();
    List<List<Expression>> general =
        ((ExpressionRows) bindAs(Insert.class, insert + ", ($1, 1, 1, 1, true, NULL, 1)").source())
            .rows();
    for (int row = 0; row < 2; row++) {
      assertEquals(
          general.get(row).stream()
              .map(value -> ExpressionCompiler.evaluateConstant(value, ZoneOffset.UTC, 0))
              .toList(),
          constants.getRow(row));
    }
    assertEquals(
        List.of(Value.of(1), Value.of("none"), Value.NULL),
        ((ConstantRows) bindAs(Insert.class, "INSERT INTO u VALUES (1)").source())
            .rows()
            .getRow(0));
  }

  @Test
  void placesTheExcludedRowAfterTheExistingOne() {
    Insert insert =
        bindAs(
            Insert.class,
            "INSERT INTO k VALUES (1, 'a') ON CONFLICT (id) DO UPDATE SET name = excluded.name");
    assertEquals(
        List.of(0, 8, 2, 3, 4, 5, 6),
        insert.onConflict().newValues().stream()
            .map(value -> ((Expression.Column) value).index())
            .toList());
  }

  @Test
  void readsBothSyntaxesOfCopyOptions() {
    CopyFrom copy =
        bindAs(
            CopyFrom.class,
            "COPY u (y, x) FROM STDIN WITH DELIMITER AS ';' CSV HEADER QUOTE '#' FORCE NOT NULL x");
    assertEquals(List.of(2, 1), copy.columns());
    assertEquals(
        new CopyOptions(
            CopyOptions.Format.CSV,
            (byte) ';',
            "",
            CopyOptions.Header.PRESENT,
            (byte) '#',
            (byte) '#',
            null,
            List.of(),
            List.of(1),
            List.of()),
        copy.options());
    assertEquals(
        copy,
        bindAs(
            CopyFrom.class,
            "COPY u (y, x) FROM STDIN (FORMAT 'csv', DELIMITER ';', HEADER true, QUOTE '#', FORCE_NOT_NULL (x))"));
  }

  @Test
  void normalizesUtilityStatements() {
    Map.of(
            "SET Search_Path TO a, \"B\"",
            new SetVariable("search_path", "a, \"B\"", false),
            "SET LOCAL TIME ZONE DEFAULT",
            new SetVariable("timezone", null, true),
            "SET extra_float_digits = -3",
            new SetVariable("extra_float_digits", "-3", false),
            "SHOW TIME ZONE",
            new ShowVariable("timezone"),
            "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ",
            new Begin(new TransactionModes("repeatable read", true), "BEGIN"),
            "CREATE USER alice PASSWORD 'x'",
            new UtilityStatement.ChangeAccess(
                new CreateRole(
                    "alice", new RoleOptions("x", null, true, null, null, null), List.of())))
        .forEach((sql, expected) -> assertEquals(expected, bindAs(Utility.class, sql).statement()));
  }

  @Test
  void keepsDeclaredParameterTypes() {
    assertEquals(
        List.of(DataType.BIGINT, DataType.INTEGER),
        catalog
            .bindSql(
                "SELECT 1 FROM k WHERE id = $1 OR $2 IS NULL OR id = $2",
                DataType.BIGINT,
                DataType.UNKNOWN)
            .parameterTypes());
  }

  @Test
  void rejectsInvalidStatements() {
    """
    22023 CREATE TABLE n (p int) WITH (fillfactor = 10)
    22023 CREATE TABLE n (p int) WITH (partitions = 0)
    22023 CREATE TABLE n (p int PRIMARY KEY) WITH (partitions = 2)
    22023 ALTER TABLE k SET (retention = '1 hour')
    22007 ALTER TABLE t SET (retention = 'soon')
    42701 CREATE TABLE n (p int, p int)
    42703 CREATE TABLE n (p int, PRIMARY KEY (q))
    42P16 CREATE TABLE n (p int PRIMARY KEY, q int PRIMARY KEY)
    42804 CREATE TABLE n (p int DEFAULT true)
    3F000 CREATE TABLE other.n (p int)
    42701 CREATE MATERIALIZED VIEW n AS SELECT 1, 2
    42809 DROP TABLE m
    42P01 DROP MATERIALIZED VIEW missing
    42809 INSERT INTO m VALUES (1)
    42809 COPY (SUBSCRIBE t) TO STDOUT
    22003 INSERT INTO u VALUES (2147483648)
    22001 INSERT INTO t (v) VALUES ('12345678901')
    42P10 INSERT INTO k VALUES (1, 'a') ON CONFLICT (name) DO NOTHING
    42601 UPDATE k SET name = 'a', name = 'b'
    42601 COPY t FROM STDIN (SPEED 3)
    22023 COPY t FROM STDIN (FORMAT xml)
    """
        .lines()
        .forEach(
            line ->
                assertEquals(
                    line.substring(0, 5),
                    getFailure(line.substring(6)).getSqlState().getCode(),
                    line));
  }

  @Test
  void namesUnsupportedConstructs() {
    """
    CREATE UNIQUE INDEX: CREATE UNIQUE INDEX i ON t (a)
    CREATE TEMP VIEW: CREATE TEMP VIEW n AS SELECT 1
    OWNER: ALTER TABLE n ADD x int, OWNER TO m
    WITH CHECK OPTION: CREATE VIEW n AS SELECT 1 WITH CHECK OPTION
    TRUNCATE: TRUNCATE t, k
    SCROLL: DECLARE p SCROLL CURSOR FOR SELECT 1
    ADD PRIMARY KEY: ALTER TABLE t ADD PRIMARY KEY (a)
    UNIQUE: CREATE TABLE n (p int UNIQUE)
    FOREIGN KEY: CREATE TABLE n (p int, FOREIGN KEY (p) REFERENCES k)
    CREATE TEMP TABLE: CREATE TEMP TABLE n AS SELECT 1
    serial: CREATE TABLE n (p serial)
    RETURNING: DELETE FROM k RETURNING (SELECT 1)
    append-only: DELETE FROM t
    subquery in UPDATE: UPDATE k SET id = (SELECT 1)
    ON CONFLICT: INSERT INTO k VALUES (1, 'a') ON CONFLICT (id) WHERE id > 0 DO NOTHING
    OVERRIDING: INSERT INTO k OVERRIDING SYSTEM VALUE VALUES (1, 'a')
    OVERRIDING: INSERT INTO k AS overriding (id) OVERRIDING USER VALUE SELECT 1
    FOR UPDATE: SELECT * FROM k FOR UPDATE
    WITH RECURSIVE: WITH RECURSIVE p AS (SELECT 1 UNION SELECT * FROM p) SELECT * FROM p
    TABLESAMPLE: SELECT * FROM t TABLESAMPLE system (1)
    array: SELECT ARRAY[ARRAY[1]]
    en_US: SELECT 'a' COLLATE "en_US"
    server file: COPY t FROM 'rows.csv'
    parameter: CREATE MATERIALIZED VIEW n AS SELECT $1::int
    ANALYZE: EXPLAIN ANALYZE SELECT 1
    """
        .lines()
        .forEach(
            line -> {
              TermflowException failure = getFailure(line.substring(line.indexOf(": ") + 2));
              assertEquals(SqlState.FEATURE_NOT_SUPPORTED, failure.getSqlState(), line);
              assertTrue(
                  failure.getMessage().contains(line.substring(0, line.indexOf(": "))),
                  failure.getMessage());
            });
  }

  private TermflowException getFailure(String sql) {
    return assertThrows(TermflowException.class, () -> catalog.bindSql(sql), sql);
  }

  private <T> T bindAs(Class<T> type, String sql) {
    return assertInstanceOf(type, catalog.bindSql(sql).statement());
  }
}
