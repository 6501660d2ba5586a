package io.termflow.sql.planner;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.RelationAccess;
import io.termflow.sql.binder.ViewDefinition;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stored views whose text release 6d0b823e typed by other rules. */
final class StoredQueryTest {
  private final TestDatabase database =
      new TestDatabase(
          "CREATE TABLE e (k int, f float8, v varchar(5), c char(2), i interval, t time)", "UTC");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          DOUBLE | SELECT k FROM e UNION ALL SELECT '0.5' UNION ALL SELECT f FROM e
          DOUBLE | SELECT k FROM e EXCEPT SELECT '10000000000' EXCEPT SELECT f FROM e
          INTERVAL | SELECT lag(i, 1, t) OVER (ORDER BY k) FROM e
          TEXT | SELECT lag('a', 1, v) OVER (ORDER BY k) FROM e
          TEXT | SELECT lead('a', 1, c) OVER (ORDER BY k) FROM e
          VARCHAR | SELECT lag('a', 1, v) OVER (ORDER BY k) FROM e
          """)
  void storedQueryKeepsItsColumnType(TypeKind kind, String sql) {
    var columns = List.of(new Relation.ColumnDefinition("x", DataType.of(kind), false, null));
    for (boolean isMaterialized : List.of(false, true)) {
      Relation view =
          new ViewDefinition(
                  "stored",
                  columns,
                  sql,
                  "UTC",
                  isMaterialized,
                  List.of(),
                  List.of(1L),
                  false,
                  RelationAccess.INITIAL,
                  null)
              .createRelation(database);
      assertEquals(kind, view.getColumnTypes().getFirst().kind());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT k FROM e UNION ALL SELECT '0.5' UNION ALL SELECT f FROM e
          SELECT lag(i, 1, t) OVER (ORDER BY k) FROM e
          """)
  void clientQueryIsRefusedAsInPostgresql(String sql) {
    assertThrows(TermflowException.class, () -> database.bindQuery(sql));
  }
}
