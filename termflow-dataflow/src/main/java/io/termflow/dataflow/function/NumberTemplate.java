package io.termflow.dataflow.function;

import io.termflow.core.TermflowException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A to_char template for numbers: FM, a literal prefix, S, digits and separators, and a literal
 * suffix.
 */
final class NumberTemplate {
  private static final Pattern SYNTAX =
      Pattern.compile("(?i)(FM)?([$%# (]*)(S?)([09][09,G]*|)(?:[.D]([09]+))?([$%# )]*)");

  private final boolean isFillMode;
  private final String prefix;
  private final boolean showsPlus;
  private final String integerPattern;
  private final String fractionPattern;
  private final String suffix;
  private final boolean alwaysOverflows;

  /** If {@code requiresIntegerDigit}, every value overflows a template without integer digits. */
  NumberTemplate(String template, boolean requiresIntegerDigit) {
    Matcher parts = SYNTAX.matcher(template);
    if (!parts.matches() || (parts.group(4).isEmpty() && parts.group(5) == null)) {
      throw TermflowException.createUnsupported("number template \"" + template + "\"");
    }
    isFillMode = parts.group(1) != null;
    prefix = parts.group(2);
    showsPlus = !parts.group(3).isEmpty();
    integerPattern = parts.group(4).replaceAll("[gG]", ",");
    fractionPattern = Objects.requireNonNullElse(parts.group(5), "");
    suffix = parts.group(6);
    alwaysOverflows = requiresIntegerDigit && integerPattern.isEmpty();
  }

  String formatDecimal(BigDecimal value) {
    BigDecimal rounded = value.setScale(fractionPattern.length(), RoundingMode.HALF_UP);
    return formatRounded(rounded.abs(), rounded.signum() < 0);
  }

  /** Shows at most 15 digits. */
  String formatDouble(double value, int maxDigitCount) {
    if (!Double.isFinite(value)) {
      throw TermflowException.createUnsupported("to_char of " + value);
    }
    BigDecimal exact = new BigDecimal(value).abs();
    int scale =
        Math.clamp(
            maxDigitCount - exact.setScale(0, RoundingMode.HALF_EVEN).precision(),
            0,
            fractionPattern.length());
    return formatRounded(
        exact.setScale(scale, RoundingMode.HALF_EVEN), Math.copySign(1, value) < 0);
  }

  private String formatRounded(BigDecimal magnitude, boolean isNegative) {
    String plain = magnitude.toPlainString();
    String fraction = plain.substring(plain.length() - magnitude.scale());
    String integer = magnitude.toBigInteger().toString();
    int positionCount = integerPattern.replace(",", "").length();
    boolean hasPoint = !fraction.isEmpty();
    if (isFillMode) {
      int requiredCount = Math.min(fraction.length(), fractionPattern.lastIndexOf('0') + 1);
      fraction =
          fraction.substring(0, requiredCount)
              + fraction.substring(requiredCount).replaceFirst("0+$", "");
    }
    if (integer.equals("0") && !fraction.isEmpty()) {
      integer = "";
    }
    if (alwaysOverflows || integer.length() > positionCount) {
      integer = "#".repeat(positionCount);
      fraction = "#".repeat(magnitude.scale());
      hasPoint = !fractionPattern.isEmpty();
    }
    StringBuilder digits = new StringBuilder();
    int digitIndex = integer.length() - positionCount;
    for (int index = 0; index < integerPattern.length(); index++) {
      char symbol = integerPattern.charAt(index);
      if (!digits.isEmpty() || symbol == '0' || (symbol == '9' && digitIndex >= 0)) {
        digits.append(symbol == ',' ? ',' : digitIndex < 0 ? '0' : integer.charAt(digitIndex));
      }
      digitIndex += symbol == ',' ? 0 : 1;
    }
    String padding = isFillMode ? "" : " ".repeat(integerPattern.length() - digits.length());
    String sign = isNegative ? "-" : showsPlus ? "+" : isFillMode ? "" : " ";
    String number = digits + (hasPoint ? "." : "") + fraction;
    // Without integer digits, PostgreSQL reads S as a trailing sign.
    return prefix
        + padding
        + (alwaysOverflows && showsPlus ? number + sign : sign + number)
        + suffix;
  }
}
