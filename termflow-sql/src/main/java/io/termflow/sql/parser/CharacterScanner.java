package io.termflow.sql.parser;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.sql.grammar.PostgresParser;
import org.antlr.v4.runtime.Token;

/** Splits a query string into tokens by PostgreSQL's lexical rules. */
final class CharacterScanner {
  private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
  private static final String NON_STANDARD_OPERATOR_CHARACTERS = "~!@#%^&|`?";
  private static final int MAX_OPERATOR_LENGTH = 1000;

  private final String sql;
  private int position;

  CharacterScanner(String sql) {
    this.sql = sql;
  }

  /** Returns the next token; EOF at the end. */
  SqlToken scanToken() {
    skipSpaceAndComments();
    int start = position;
    if (start >= sql.length()) {
      return createToken(Token.EOF, "", start);
    }
    char first = sql.charAt(position);
    if (isDigit(first) || (first == '.' && isDigit(peekCharacter(1)))) {
      return scanNumber();
    }
    if (isIdentifierStart(first)) {
      return scanWord();
    }
    if (OPERATOR_CHARACTERS.indexOf(first) >= 0) {
      return scanOperator();
    }
    return switch (first) {
      case '\'' -> scanString(start, false);
      case '"' -> scanQuotedIdentifier();
      case '$' -> isDigit(peekCharacter(1)) ? scanParameter() : scanDollarString();
      case '(' -> scanPunctuation(SqlToken.OPEN, "(");
      case ')' -> scanPunctuation(SqlToken.CLOSE, ")");
      case ',' -> scanPunctuation(SqlToken.COMMA, ",");
      case ';' -> scanPunctuation(SqlToken.SEMICOLON, ";");
      default -> {
        String text = first == ':' && peekCharacter(1) == ':' ? "::" : String.valueOf(first);
        yield scanPunctuation(SqlToken.findFixedType(text, SqlToken.INVALID), text);
      }
    };
  }

  private SqlToken scanPunctuation(int type, String text) {
    position += text.length();
    return createToken(type, text, position - text.length());
  }

  private void skipSpaceAndComments() {
    while (true) {
      skipSpaceAndLineComments();
      if (peekCharacter(0) != '/' || peekCharacter(1) != '*') {
        return;
      }
      int start = position;
      int depth = 0;
      do {
        if (position >= sql.length()) {
          throw createError("unterminated /* comment", start);
        }
        int change = sql.startsWith("/*", position) ? 1 : sql.startsWith("*/", position) ? -1 : 0;
        depth += change;
        position += change == 0 ? 1 : 2;
      } while (depth > 0);
    }
  }

  /** Returns whether a line ended in the skipped text. */
  private boolean skipSpaceAndLineComments() {
    boolean hasNewline = false;
    while (true) {
      char next = peekCharacter(0);
      if (next == ' ' || next == '\t' || next == '\f' || isNewline(next)) {
        hasNewline |= isNewline(next);
        position++;
      } else if (next == '-' && peekCharacter(1) == '-') {
        while (position < sql.length() && !isNewline(sql.charAt(position))) {
          position++;
        }
      } else {
        return hasNewline;
      }
    }
  }

  private SqlToken scanNumber() {
    int start = position;
    skipDigits();
    int integerEnd = position;
    if (peekCharacter(0) == '.' && peekCharacter(1) != '.') {
      position++;
      skipDigits();
    }
    if (peekCharacter(0) == 'e' || peekCharacter(0) == 'E') {
      int signLength = peekCharacter(1) == '+' || peekCharacter(1) == '-' ? 1 : 0;
      if (isDigit(peekCharacter(1 + signLength))) {
        position += 1 + signLength;
        skipDigits();
      }
    }
    if (isIdentifierStart(peekCharacter(0))) {
      throw createError("trailing junk after numeric literal", start);
    }
    return createToken(
        position == integerEnd ? PostgresParser.INTEGER : PostgresParser.DECIMAL,
        sql.substring(start, position),
        start);
  }

  private SqlToken scanParameter() {
    int start = position++;
    skipDigits();
    if (isIdentifierStart(peekCharacter(0))) {
      throw createError("trailing junk after parameter", start);
    }
    String digits = sql.substring(start + 1, position);
    int number = digits.length() > 9 ? 0 : Integer.parseInt(digits);
    if (number == 0 || number > SqlLimits.MAX_PARAMETER_COUNT) {
      throw new SyntaxException(
          SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + digits, sql, start);
    }
    return createToken(PostgresParser.PARAMETER, digits, start);
  }

  private SqlToken scanWord() {
    int start = position;
    while (isIdentifierStart(peekCharacter(0))
        || isDigit(peekCharacter(0))
        || peekCharacter(0) == '$') {
      position++;
    }
    char[] characters = new char[position - start];
    for (int index = 0; index < characters.length; index++) {
      char next = sql.charAt(start + index);
      characters[index] = next >= 'A' && next <= 'Z' ? (char) (next - 'A' + 'a') : next;
    }
    String word = new String(characters);
    if (word.length() == 1) {
      if (peekCharacter(0) == '\'' && word.equals("e")) {
        return scanString(start, true);
      }
      if (peekCharacter(0) == '\'' && (word.equals("b") || word.equals("x"))) {
        throw TermflowException.createUnsupported("a bit string constant");
      }
      if (word.equals("u") && (sql.startsWith("&'", position) || sql.startsWith("&\"", position))) {
        throw TermflowException.createUnsupported("a U& string or identifier");
      }
    }
    return createToken(
        SqlToken.findFixedType(word, PostgresParser.IDENTIFIER),
        SqlLimits.truncateIdentifier(word),
        start);
  }

  private SqlToken scanQuotedIdentifier() {
    int start = position;
    do {
      position = sql.indexOf('"', position + 1) + 1;
      if (position == 0) {
        throw createError("unterminated quoted identifier", start);
      }
    } while (peekCharacter(0) == '"');
    String name = sql.substring(start + 1, position - 1).replace("\"\"", "\"");
    if (name.isEmpty()) {
      throw createError("zero-length delimited identifier", start);
    }
    return createToken(PostgresParser.QUOTED_IDENTIFIER, SqlLimits.truncateIdentifier(name), start);
  }

  /**
   * Scans from the opening quote. Strings that only white space with a newline separates are one.
   */
  private SqlToken scanString(int start, boolean hasEscapes) {
    StringBuilder body = new StringBuilder();
    while (true) {
      int bodyStart = ++position;
      while (position < sql.length() && sql.charAt(position) != '\'') {
        position += hasEscapes && sql.charAt(position) == '\\' ? 2 : 1;
      }
      if (position >= sql.length()) {
        throw createError("unterminated quoted string", start);
      }
      body.append(sql, bodyStart, position++);
      if (peekCharacter(0) == '\'') {
        body.append('\'');
        continue;
      }
      int end = position;
      if (!skipSpaceAndLineComments() || peekCharacter(0) != '\'') {
        position = end;
        return createToken(
            PostgresParser.STRING,
            hasEscapes ? StringEscapes.decodeEscapes(body.toString()) : body.toString(),
            start);
      }
    }
  }

  private SqlToken scanDollarString() {
    int start = position++;
    while (isIdentifierStart(peekCharacter(0)) || isDigit(peekCharacter(0))) {
      position++;
    }
    if (peekCharacter(0) != '$') {
      position = start;
      return scanPunctuation(SqlToken.INVALID, "$");
    }
    String delimiter = sql.substring(start, ++position);
    int end = sql.indexOf(delimiter, position);
    if (end < 0) {
      throw createError("unterminated dollar-quoted string", start);
    }
    String body = sql.substring(position, end);
    position = end + delimiter.length();
    return createToken(PostgresParser.STRING, body, start);
  }

  /**
   * An operator ends before a comment, and ends in + or - only if it has a non-standard character.
   */
  private SqlToken scanOperator() {
    int start = position;
    boolean isStandard = true;
    do {
      isStandard &= NON_STANDARD_OPERATOR_CHARACTERS.indexOf(sql.charAt(position++)) < 0;
      if (position - start > MAX_OPERATOR_LENGTH) {
        throw createError("operator too long", start);
      }
    } while (OPERATOR_CHARACTERS.indexOf(peekCharacter(0)) >= 0
        && !sql.startsWith("--", position)
        && !sql.startsWith("/*", position));
    while (isStandard
        && position > start + 1
        && (peekCharacter(-1) == '+' || peekCharacter(-1) == '-')) {
      position--;
    }
    String written = sql.substring(start, position);
    String symbol = written.equals("!=") ? "<>" : written;
    return createToken(SqlToken.findFixedType(symbol, PostgresParser.OPERATOR), symbol, start);
  }

  private void skipDigits() {
    while (isDigit(peekCharacter(0))) {
      position++;
    }
  }

  private char peekCharacter(int distance) {
    return position + distance < sql.length() ? sql.charAt(position + distance) : '\0';
  }

  private SqlToken createToken(int type, String text, int start) {
    return new SqlToken(type, text, start, position);
  }

  private SyntaxException createError(String problem, int start) {
    return SyntaxException.createNear(problem, sql, start, sql.length());
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isNewline(char character) {
    return character == '\n' || character == '\r';
  }

  private static boolean isIdentifierStart(char character) {
    return (character >= 'a' && character <= 'z')
        || (character >= 'A' && character <= 'Z')
        || character == '_'
        || character >= 0x80;
  }
}
