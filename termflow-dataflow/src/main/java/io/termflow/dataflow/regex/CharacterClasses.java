package io.termflow.dataflow.regex;

import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The character classes of PostgreSQL with the locale C.UTF-8. */
public final class CharacterClasses {
  private CharacterClasses() {}

  /** Returns null for an unknown {@code name}. */
  static @Nullable IntPredicate findClass(String name, boolean ignoresCase) {
    return switch (name) {
      case "alnum" -> CharacterClasses::isAlphanumeric;
      case "alpha" -> CharacterClasses::isAlpha;
      case "ascii" -> codePoint -> codePoint < 0x80;
      case "blank" -> codePoint -> codePoint == ' ' || codePoint == '\t';
      case "cntrl" -> Character::isISOControl;
      case "digit" -> CharacterClasses::isDigit;
      case "graph" -> CharacterClasses::isGraphic;
      case "lower" -> ignoresCase ? CharacterClasses::isAlpha : CharacterClasses::isLowerCase;
      case "print" -> CharacterClasses::isPrintable;
      case "punct" -> codePoint -> isGraphic(codePoint) && !isAlphanumeric(codePoint);
      case "space" -> CharacterClasses::isSpace;
      case "upper" -> ignoresCase ? CharacterClasses::isAlpha : CharacterClasses::isUpperCase;
      case "word" -> CharacterClasses::isWord;
      case "xdigit" -> codePoint -> codePoint < 0x80 && Character.digit(codePoint, 16) >= 0;
      default -> null;
    };
  }

  public static boolean isAlphanumeric(int codePoint) {
    return Character.isAlphabetic(codePoint) || Character.isDigit(codePoint);
  }

  static boolean isWord(int codePoint) {
    return codePoint == '_' || isAlphanumeric(codePoint);
  }

  static boolean isDigit(int codePoint) {
    return codePoint >= '0' && codePoint <= '9';
  }

  /** The digits of other scripts count as letters. */
  private static boolean isAlpha(int codePoint) {
    return isAlphanumeric(codePoint) && !isDigit(codePoint);
  }

  private static boolean isLowerCase(int codePoint) {
    return Character.isLowerCase(codePoint) || Character.toUpperCase(codePoint) != codePoint;
  }

  private static boolean isUpperCase(int codePoint) {
    return Character.isUpperCase(codePoint) || Character.toLowerCase(codePoint) != codePoint;
  }

  /** Java also counts the four separators from U+001C on. */
  static boolean isSpace(int codePoint) {
    return Character.isWhitespace(codePoint) && (codePoint < 0x1C || codePoint > 0x1F);
  }

  private static boolean isGraphic(int codePoint) {
    return isPrintable(codePoint) && !isSpace(codePoint);
  }

  private static boolean isPrintable(int codePoint) {
    return switch (Character.getType(codePoint)) {
      case Character.UNASSIGNED,
          Character.CONTROL,
          Character.SURROGATE,
          Character.LINE_SEPARATOR,
          Character.PARAGRAPH_SEPARATOR ->
          false;
      default -> true;
    };
  }
}
