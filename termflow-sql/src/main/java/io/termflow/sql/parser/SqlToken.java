package io.termflow.sql.parser;

import static java.util.Objects.requireNonNull;

import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.grammar.PostgresParser;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.antlr.v4.runtime.CommonToken;
import org.jspecify.annotations.Nullable;

/** A token whose text is its value: a folded identifier or keyword, or a decoded string. */
final class SqlToken extends CommonToken {
  private static final long serialVersionUID = 1;
  private static final Map<String, Integer> FIXED_TYPES = loadFixedTypes();

  static final int OPEN = getFixedType("(");
  static final int CLOSE = getFixedType(")");
  static final int COMMA = getFixedType(",");
  static final int MINUS = getFixedType("-");
  static final int VALUES = getFixedType("values");
  static final int NULL = getFixedType("null");
  static final int TRUE = getFixedType("true");
  static final int FALSE = getFixedType("false");
  static final int DEFAULT = getFixedType("default");
  static final int SEMICOLON = PostgresParser.SEMICOLON;
  static final int INVALID = PostgresParser.INVALID;

  private final transient List<ExpressionNode> row;

  /** Creates the token of the source range {@code [start, end)}. */
  SqlToken(int type, String text, int start, int end) {
    this(type, text, start, end, List.of());
  }

  SqlToken(int type, String text, int start, int end, List<ExpressionNode> row) {
    super(type, text);
    this.start = start;
    this.stop = end - 1;
    this.row = row;
  }

  /** Returns the type of a lower-case keyword or of punctuation, or {@code otherwise}. */
  static int findFixedType(String text, int otherwise) {
    Integer type = FIXED_TYPES.get(text);
    return type == null ? otherwise : type;
  }

  static int getFixedType(String text) {
    return requireNonNull(FIXED_TYPES.get(text), text);
  }

  /** Returns the values of a CONSTANT_ROW. */
  List<ExpressionNode> getRow() {
    return row;
  }

  /** Returns the syntax of a constant, parameter or DEFAULT; null for any other token. */
  @Nullable ExpressionNode toConstant() {
    return switch (type) {
      case PostgresParser.STRING -> new ExpressionNode.StringConstant(text);
      case PostgresParser.INTEGER, PostgresParser.DECIMAL ->
          new ExpressionNode.NumberConstant(text);
      case PostgresParser.PARAMETER ->
          new ExpressionNode.ParameterReference(Integer.parseInt(text));
      default ->
          type == NULL
              ? new ExpressionNode.StringConstant(null)
              : type == TRUE || type == FALSE
                  ? new ExpressionNode.BooleanConstant(type == TRUE)
                  : type == DEFAULT ? new ExpressionNode.DefaultValue() : null;
    };
  }

  private static Map<String, Integer> loadFixedTypes() {
    Map<String, Integer> types = new HashMap<>();
    for (int type = 1; type <= PostgresParser.VOCABULARY.getMaxTokenType(); type++) {
      String literal = PostgresParser.VOCABULARY.getLiteralName(type);
      if (literal != null) {
        types.put(literal.substring(1, literal.length() - 1).toLowerCase(Locale.ROOT), type);
      }
    }
    return types;
  }
}
