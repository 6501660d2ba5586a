package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.BOOLEAN;
import static io.termflow.core.type.TypeKind.INTEGER;
import static io.termflow.core.type.TypeKind.TEXT;
import static io.termflow.core.type.TypeKind.TEXT_ARRAY;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.value.Utf8;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** LIKE, SIMILAR TO and regular expressions. */
final class PatternFunctions {
  private PatternFunctions() {}

  static void defineOverloads(String name, Functions functions) {
    boolean isNegated = name.startsWith("!");
    switch (name) {
      case "~~", "!~~" ->
          defineMatch(functions, LikePattern::new)
              .computeBoolean(
                  row ->
                      isNegated
                          != row.parseString(1, LikePattern.class, LikePattern::new)
                              .matchesText(row.getData(0), row.getStart(0), row.getEnd(0)));
      case "~~*", "!~~*" ->
          defineMatch(functions, LikePattern::new)
              .computeBoolean(
                  row -> {
                    byte[] text = Utf8.encode(TextOperations.toLowerCase(row.getString(0)));
                    return isNegated
                        != row.parseString(
                                1,
                                LikePattern.class,
                                pattern -> new LikePattern(TextOperations.toLowerCase(pattern)))
                            .matchesText(text, 0, text.length);
                  });
      case "~", "!~", "~*", "!~*" ->
          defineMatch(functions, pattern -> new Regex(pattern, ""))
              .markExpensive()
              .computeBoolean(
                  row ->
                      isNegated
                          != getRegex(row, name.endsWith("*") ? "i" : "")
                              .matchesText(row.getString(0)));
      case "like_escape" ->
          functions
              .define(TEXT, TEXT, TEXT)
              .computeObject(row -> convertLikeEscape(row.getString(0), getEscape(row)));
      case "similar_to_escape" -> {
        functions.define(TEXT, TEXT).computeObject(row -> convertSimilar(row.getString(0), '\\'));
        functions
            .define(TEXT, TEXT, TEXT)
            .computeObject(row -> convertSimilar(row.getString(0), getEscape(row)));
      }
      case "substring", "regexp_substr" -> {
        functions
            .define(TEXT, TEXT, TEXT)
            .markExpensive()
            .computeObject(
                row -> getRegex(row, "").findMatch(row.getString(0), name.equals("substring")));
        if (name.equals("substring")) {
          functions
              .define(TEXT, TEXT, TEXT, TEXT)
              .expandTo(
                  arguments ->
                      Expressions.createCall(
                          name,
                          DataType.TEXT,
                          arguments.getFirst(),
                          Expressions.createCall(
                              "similar_to_escape",
                              DataType.TEXT,
                              arguments.get(1),
                              arguments.getLast())));
        }
      }
      case "regexp_count" ->
          functions
              .define(INTEGER, TEXT, TEXT)
              .markExpensive()
              .computeLong(row -> getRegex(row, "").countMatches(row.getString(0)));
      case "regexp_match", "regexp_split_to_array" -> {
        Function<Arguments, @Nullable Object> kernel =
            row -> {
              checkNotGlobal(name, row);
              Regex regex = row.getCount() > 2 ? getRegexWithFlags(row, 2) : getRegex(row, "");
              return name.equals("regexp_match")
                  ? regex.findGroups(row.getString(0))
                  : regex.splitText(row.getString(0));
            };
        functions.define(TEXT_ARRAY, TEXT, TEXT).markExpensive().computeObject(kernel);
        functions.define(TEXT_ARRAY, TEXT, TEXT, TEXT).markExpensive().computeObject(kernel);
      }
      case Expressions.ALL_MATCHES ->
          functions
              .define(TEXT_ARRAY, TEXT, TEXT, TEXT)
              .markExpensive()
              .computeObject(
                  row ->
                      getRegexWithFlags(row, 2)
                          .formatMatches(row.getString(0), row.getString(2).contains("g")));
      case "regexp_like" -> {
        functions
            .define(BOOLEAN, TEXT, TEXT)
            .expandTo(operands -> new Call("~", operands, DataType.BOOLEAN));
        functions
            .define(BOOLEAN, TEXT, TEXT, TEXT)
            .markExpensive()
            .computeBoolean(row -> getRegexWithFlags(row, 2).matchesText(row.getString(0)));
      }
      case Expressions.STRICT_PREFIX + "regexp_like" ->
          functions
              .define(BOOLEAN, TEXT, TEXT, TEXT)
              .markExpensive()
              .computeBoolean(
                  row -> {
                    checkNotGlobal("regexp_like", row);
                    return getRegexWithFlags(row, 2).matchesText(row.getString(0));
                  });
      case "regexp_replace" -> {
        functions
            .define(TEXT, TEXT, TEXT, TEXT)
            .markExpensive()
            .computeObject(
                row -> getRegex(row, "").replaceMatches(row.getString(0), row.getString(2), false));
        functions
            .define(TEXT, TEXT, TEXT, TEXT, TEXT)
            .markExpensive()
            .computeObject(
                row ->
                    getRegexWithFlags(row, 3)
                        .replaceMatches(
                            row.getString(0), row.getString(2), row.getString(3).contains("g")));
      }
      default -> {}
    }
  }

  private static void checkNotGlobal(String name, Arguments row) {
    if (row.getCount() > 2 && row.getString(2).contains("g")) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE, name + "() does not support the \"global\" option");
    }
  }

  /** Defines an operator that cannot fail if its pattern is a literal that compiles. */
  private static Overload defineMatch(Functions functions, Consumer<String> compiler) {
    return functions
        .define(BOOLEAN, TEXT, TEXT)
        .markInfallibleIf(
            call -> {
              if (!(call.arguments().get(1) instanceof Literal(Value.BytesValue pattern, _))) {
                return false;
              }
              try {
                compiler.accept(pattern.getString());
                return true;
              } catch (TermflowException _) {
                return false;
              }
            });
  }

  private static Regex getRegex(Arguments row, String flags) {
    return row.parseString(1, Regex.class, pattern -> new Regex(pattern, flags));
  }

  private static Regex getRegexWithFlags(Arguments row, int flagsIndex) {
    String flags = row.getString(flagsIndex);
    return row.isConstant(flagsIndex) ? getRegex(row, flags) : new Regex(row.getString(1), flags);
  }

  /** Returns the escape character, or -1 for none. */
  private static int getEscape(Arguments row) {
    String escape = row.getString(1);
    if (escape.codePointCount(0, escape.length()) > 1) {
      throw new TermflowException(
          SqlState.INVALID_ESCAPE_SEQUENCE,
          "invalid escape string \"" + escape + "\": it must be empty or one character");
    }
    return escape.isEmpty() ? -1 : escape.codePointAt(0);
  }

  /** Rewrites {@code pattern} to use a backslash as its escape character. */
  private static String convertLikeEscape(String pattern, int escape) {
    StringBuilder result = new StringBuilder();
    boolean isEscaped = false;
    for (int codePoint : pattern.codePoints().toArray()) {
      boolean startsEscape = !isEscaped && codePoint == escape;
      result.append(
          startsEscape
              ? "\\"
              : codePoint == '\\' && !isEscaped ? "\\\\" : Character.toString(codePoint));
      isEscaped = startsEscape;
    }
    return result.toString();
  }

  private static String convertSimilar(String pattern, int escape) {
    StringBuilder result = new StringBuilder("^(?:");
    boolean isEscaped = false;
    int bracketDepth = 0;
    int separatorCount = 0;
    // A bracket's first member can be ].
    boolean isFirstMember = false;
    boolean canNegate = false;
    for (int codePoint : pattern.codePoints().toArray()) {
      boolean opensBracket = false;
      if (isEscaped) {
        if (codePoint == '"' && bracketDepth == 0) {
          if (++separatorCount > 2) {
            throw new TermflowException(
                SqlState.INVALID_REGULAR_EXPRESSION,
                "SQL regular expression \""
                    + pattern
                    + "\" has more than two escaped double quotes");
          }
          result.append(separatorCount == 1 ? "){1,1}?(" : "){1,1}(?:");
        } else {
          result.append('\\').appendCodePoint(codePoint);
        }
      } else if (codePoint != escape) {
        result.append(
            switch (bracketDepth > 0 && codePoint != '\\' ? 0 : codePoint) {
              case '%' -> ".*";
              case '_' -> ".";
              case '(' -> "(?:";
              case '\\', '.', '^', '$' -> "\\" + Character.toString(codePoint);
              default -> Character.toString(codePoint);
            });
        if (codePoint == '[') {
          opensBracket = bracketDepth++ == 0;
        } else if (codePoint == ']' && bracketDepth > 0 && !isFirstMember) {
          bracketDepth--;
        }
      }
      isFirstMember = opensBracket || (canNegate && codePoint == '^');
      canNegate = opensBracket;
      isEscaped = !isEscaped && codePoint == escape;
    }
    return result.append(")$").toString();
  }
}
