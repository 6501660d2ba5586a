package io.termflow.sql.parser;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.ExpressionNode.ColumnReference;
import io.termflow.sql.ast.ExpressionNode.StringConstant;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.ast.QueryNode;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.ast.UtilityStatement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SqlParserTest {
  @Test
  void groupsOperatorsByPrecedence() {
    """
    7 / 2::float8 == 7 / (2::float8)
    -a::int == -(a::int)
    -a ^ 2 == (-a) ^ 2
    a ^ b ^ c == (a ^ b) ^ c
    a - b - c * d == (a - b) - (c * d)
    a || b + 1 == a || (b + 1)
    a -> b ->> c = d == ((a -> b) ->> c) = d
    a + b AT TIME ZONE c * d == a + ((b AT TIME ZONE c) * d)
    a = b LIKE c || d == a = (b LIKE (c || d))
    a = b IN (c) == a = (b IN (c))
    a = b IS NULL == (a = b) IS NULL
    a IS DISTINCT FROM b = c AND d == (a IS DISTINCT FROM (b = c)) AND d
    NOT a IS NULL AND b OR c == ((NOT (a IS NULL)) AND b) OR c
    a BETWEEN b + 1 AND c AND d == (a BETWEEN (b + 1) AND c) AND d
    a = NOT b AND c == (a = (NOT b)) AND c
    a<-b == a < (-b)
    a*/* comment */b == a * b
    ~ a + b == ~ (a + b)
    """
        .lines()
        .forEach(
            line -> {
              int separator = line.indexOf(" == ");
              assertEquals(
                  parseExpression(line.substring(separator + 4)),
                  parseExpression(line.substring(0, separator)),
                  line);
            });
  }

  @Test
  void bindsIntersectBeforeUnion() {
    assertEquals(
        SqlParser.parseStatements("(TABLE a UNION (TABLE b INTERSECT TABLE c)) EXCEPT TABLE d"),
        SqlParser.parseStatements("TABLE a UNION TABLE b INTERSECT TABLE c EXCEPT TABLE d"));
  }

  @Test
  void decodesStrings() {
    Map.of(
            "'it''s \\'",
            "it's \\",
            "E'\\'\\\\\\t\\x41\\101\\q'''",
            "'\\\tAAq'",
            "e'\\xc3\\xa9\\ud83d\\ude00\\U0001F600'",
            "é😀😀",
            "$a$ $$;' $a$",
            " $$;' ",
            "'a' -- comment\n 'b'",
            "ab")
        .forEach(
            (sql, expected) ->
                assertEquals(new StringConstant(expected), parseExpression(sql), sql));
  }

  @Test
  void foldsAndTruncatesIdentifiers() {
    assertEquals(
        new ColumnReference(QualifiedName.of("abÉ$1", "C\"d")),
        parseExpression("AbÉ$1.\"C\"\"d\""));
    assertEquals(
        new ColumnReference(QualifiedName.of("é".repeat(31))), parseExpression("é".repeat(40)));
  }

  @Test
  void splitsStatementsOutsideQuotesAndComments() {
    assertEquals(List.of(), SqlParser.parseStatements(" ; -- ping"));
    List<StatementNode> statements =
        SqlParser.parseStatements("SELECT ';' /* ; */;; VACUUM t; FLUSH");
    assertEquals(
        List.of(
            StatementNode.Query.class,
            StatementNode.Unsupported.class,
            UtilityStatement.Flush.class),
        statements.stream().map(Object::getClass).toList());
  }

  @Test
  void parsesConstantRowsAsTheGrammarDoes() {
    assertEquals(
        SqlParser.parseStatements(
            "VALUES ((1), (-2.5), ('a'), (NULL), (true), ($1)), ((-1), 1, 1, 1, 1, 1)"),
        SqlParser.parseStatements("VALUES (1, -2.5, 'a', NULL, true, $1), (-1, 1, 1, 1, 1, 1)"));
  }

  @Test
  void reportsThePositionOfASyntaxError() {
    SyntaxException failure =
        assertThrows(
            SyntaxException.class,
            () -> SqlParser.parseStatements("SELECT '😀'; SELECT a FROM WHERE"));
    assertEquals("syntax error at or near \"WHERE\"", failure.getMessage());
    assertEquals(27, failure.getPosition());
    assertEquals(
        "syntax error at end of input",
        assertThrows(SyntaxException.class, () -> SqlParser.parseStatements("SELECT 1 +"))
            .getMessage());
  }

  private static ExpressionNode parseExpression(String sql) {
    StatementNode.Query statement =
        (StatementNode.Query) SqlParser.parseStatements("SELECT " + sql).getFirst();
    return ((QueryNode.Select) statement.query().body()).items().getFirst().expression();
  }
}
