package io.termflow.sql.parser;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.nio.charset.StandardCharsets;

/** Limits that bound the time, memory and stack depth that one statement can use. */
public final class SqlLimits {
  /** Characters of a query string. */
  public static final int MAX_TEXT_LENGTH = 16 << 20;

  /** Tokens of a statement; a row of VALUES that has only constants counts as one. */
  public static final int MAX_TOKEN_COUNT = 500_000;

  /** Open parentheses, brackets and CASE expressions. */
  public static final int MAX_PARENTHESIS_DEPTH = 100;

  /** Levels of the syntax tree. A chain of AND, OR or one set operator counts as one. */
  public static final int MAX_TREE_DEPTH = 256;

  /** Operators on one path of a view's plan, after all rewrites. Nodes traverse it recursively. */
  public static final int MAX_PLAN_DEPTH = 3000;

  /** Columns of a table or query. */
  public static final int MAX_COLUMN_COUNT = 1600;

  public static final int MAX_GROUPING_SET_COUNT = 256;
  public static final int MAX_PARAMETER_COUNT = 65_535;

  /** Bytes of an identifier; a longer one is truncated, as in PostgreSQL. */
  public static final int MAX_IDENTIFIER_LENGTH = 63;

  private SqlLimits() {}

  /** Fails if {@code depth} exceeds {@link #MAX_TREE_DEPTH}. */
  public static void checkDepth(int depth) {
    if (depth > MAX_TREE_DEPTH) {
      throw createTooComplex(MAX_TREE_DEPTH, "levels of nesting");
    }
  }

  /** Creates the error for a statement that has more than {@code limit} of {@code subject}. */
  public static TermflowException createTooComplex(int limit, String subject) {
    return new TermflowException(
        SqlState.STATEMENT_TOO_COMPLEX,
        "statement is too complex: it has more than " + limit + " " + subject);
  }

  public static String truncateIdentifier(String name) {
    if (name.length() <= MAX_IDENTIFIER_LENGTH / 3) {
      return name;
    }
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    if (bytes.length <= MAX_IDENTIFIER_LENGTH) {
      return name;
    }
    int length = MAX_IDENTIFIER_LENGTH;
    while ((bytes[length] & 0xc0) == 0x80) {
      length--;
    }
    return new String(bytes, 0, length, StandardCharsets.UTF_8);
  }
}
