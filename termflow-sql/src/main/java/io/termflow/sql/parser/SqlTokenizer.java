package io.termflow.sql.parser;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.grammar.PostgresParser;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.Token;

/**
 * Groups tokens into statements and enforces the limits on them. It replaces each row of VALUES
 * that has only constants by one token, so a large INSERT needs no parse tree for its values.
 */
final class SqlTokenizer {
  private static final int CASE = SqlToken.getFixedType("case");
  private static final int END = SqlToken.getFixedType("end");
  private static final int ATOMIC = SqlToken.getFixedType("atomic");
  private static final int BEGIN = SqlToken.getFixedType("begin");
  private static final int FUNCTION = SqlToken.getFixedType("function");
  private static final int OPEN_BRACKET = SqlToken.getFixedType("[");
  private static final int CLOSE_BRACKET = SqlToken.getFixedType("]");

  private final CharacterScanner scanner;
  private boolean isFinished;

  SqlTokenizer(String sql) {
    scanner = new CharacterScanner(sql);
  }

  boolean hasMoreStatements() {
    return !isFinished;
  }

  /** Returns the tokens of the next statement, ending with an EOF token. */
  List<SqlToken> scanStatement() {
    List<SqlToken> tokens = new ArrayList<>();
    int depth = 0;
    int rowStart = -1;
    boolean isInFunctionBody = false;
    while (true) {
      SqlToken token = scanner.scanToken();
      int type = token.getType();
      if (depth == 0 && (type == END || (type == ATOMIC && !isInFunctionBody))) {
        isInFunctionBody = type == ATOMIC && isFunctionBodyExpected(tokens);
      }
      if (type == Token.EOF || (type == SqlToken.SEMICOLON && !isInFunctionBody)) {
        isFinished = type == Token.EOF;
        token.setType(Token.EOF);
        tokens.add(token);
        return tokens;
      }
      if (type == SqlToken.OPEN) {
        rowStart = isRowExpected(tokens) ? tokens.size() : -1;
      }
      tokens.add(token);
      if (type == SqlToken.OPEN || type == OPEN_BRACKET || type == CASE) {
        if (++depth > SqlLimits.MAX_PARENTHESIS_DEPTH) {
          throw SqlLimits.createTooComplex(
              SqlLimits.MAX_PARENTHESIS_DEPTH, "levels of parentheses");
        }
      } else if (type == SqlToken.CLOSE || type == CLOSE_BRACKET || type == END) {
        depth = Math.max(0, depth - 1);
      }
      if (type == SqlToken.CLOSE && rowStart >= 0) {
        collapseRow(tokens.subList(rowStart, tokens.size()));
        rowStart = -1;
      }
      if (tokens.size() > SqlLimits.MAX_TOKEN_COUNT) {
        throw new TermflowException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "statement has more than " + SqlLimits.MAX_TOKEN_COUNT + " tokens");
      }
    }
  }

  /** Returns whether {@code tokens} are CREATE [OR REPLACE] FUNCTION ... BEGIN. */
  private static boolean isFunctionBodyExpected(List<SqlToken> tokens) {
    return tokens.size() > 4
        && tokens.getLast().getType() == BEGIN
        && tokens.getFirst().getText().equals("create")
        && tokens.get(tokens.get(1).getText().equals("or") ? 3 : 1).getType() == FUNCTION;
  }

  private static boolean isRowExpected(List<SqlToken> tokens) {
    int count = tokens.size();
    return count > 0
        && (tokens.getLast().getType() == SqlToken.VALUES
            || (count > 1
                && tokens.getLast().getType() == SqlToken.COMMA
                && tokens.get(count - 2).getType() == PostgresParser.CONSTANT_ROW));
  }

  /** Replaces a parenthesized list by one token if all of its items are constants. */
  private static void collapseRow(List<SqlToken> row) {
    List<ExpressionNode> values = new ArrayList<>(row.size() / 2);
    for (int index = 1; index < row.size(); index += 2) {
      boolean isNegative = row.get(index).getType() == SqlToken.MINUS;
      ExpressionNode value = row.get(isNegative ? ++index : index).toConstant();
      if (isNegative) {
        value =
            value instanceof ExpressionNode.NumberConstant(String text)
                ? new ExpressionNode.NumberConstant("-" + text)
                : null;
      }
      if (value == null
          || (index + 2 < row.size() && row.get(index + 1).getType() != SqlToken.COMMA)) {
        return;
      }
      values.add(value);
    }
    SqlToken token =
        new SqlToken(
            PostgresParser.CONSTANT_ROW,
            "(",
            row.getFirst().getStartIndex(),
            row.getLast().getStopIndex() + 1,
            values);
    row.clear();
    row.add(token);
  }
}
