package io.termflow.dataflow.value;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses interval input: PostgreSQL's units, the SQL forms, and ISO 8601 with designators. */
final class IntervalParser {
  private static final int MAX_LENGTH = 256;
  private static final Pattern TOKEN =
      Pattern.compile(
          "\\G[\\s,]*(?<sign>[+-]?)\\s*(?:(?<first>\\d+):(?<second>\\d+)(?::(?<third>\\d+))?(?<fraction>\\.\\d*)?(?![\\d:])|(?<years>\\d+)-(?<months>\\d+)(?![\\d.-])|(?<number>\\d+\\.?\\d*|\\.\\d+)(?![\\d.:-])\\s*(?<unit>[a-z]*))");
  private static final Pattern ISO =
      Pattern.compile(
          "P(?=.)(?:#Y)?(?:#M)?(?:#W)?(?:#D)?(?:T(?:#H)?(?:#M)?(?:#S)?)?"
              .replace("#", "(-?\\d+(?:\\.\\d*)?)"));
  private static final List<TimeField> ISO_FIELDS =
      List.of(
          TimeField.YEAR,
          TimeField.MONTH,
          TimeField.WEEK,
          TimeField.DAY,
          TimeField.HOUR,
          TimeField.MINUTE,
          TimeField.SECOND);

  private final String text;
  private final boolean isStrict;
  private final Set<TimeField> seenFields = EnumSet.noneOf(TimeField.class);
  private long months;
  private long days;
  private long micros;
  private boolean hasTime;

  private IntervalParser(String text, boolean isStrict) {
    this.text = text;
    this.isStrict = isStrict;
  }

  /** See {@link ValueFormat#create} for {@code isStrict}. */
  static Interval parse(String text, boolean isStrict) {
    try {
      return new IntervalParser(text, isStrict).parseText();
    } catch (ArithmeticException | NumberFormatException _) {
      throw new TermflowException(
          SqlState.INTERVAL_FIELD_OVERFLOW,
          "interval field value out of range: " + ValueFormat.quoteInput(text));
    }
  }

  private Interval parseText() {
    checkSyntax(text.length() <= MAX_LENGTH);
    Matcher iso = ISO.matcher(text);
    if (iso.matches()) {
      for (int index = 0; index < ISO_FIELDS.size(); index++) {
        if (iso.group(index + 1) != null) {
          addQuantity(iso.group(index + 1), ISO_FIELDS.get(index));
        }
      }
      return new Interval(Math.toIntExact(months), Math.toIntExact(days), micros);
    }
    String units = text.trim().toLowerCase(Locale.ROOT).replaceFirst("^@", "");
    int sign = units.endsWith(" ago") ? -1 : 1;
    parseTokens(sign < 0 ? units.substring(0, units.length() - " ago".length()).trim() : units);
    return new Interval(
        Math.toIntExact(sign * months),
        Math.toIntExact(sign * days),
        Math.multiplyExact(micros, sign));
  }

  private void parseTokens(String units) {
    Matcher token = TOKEN.matcher(units);
    int end = 0;
    while (token.find()) {
      end = token.end();
      int sign = token.group("sign").equals("-") ? -1 : 1;
      if (token.group("first") != null) {
        addTime(token, sign);
      } else if (token.group("years") != null) {
        markField(TimeField.MONTH);
        months +=
            sign
                * (12L * Integer.parseInt(token.group("years"))
                    + parseBounded(token.group("months"), 11));
      } else {
        TimeField field = TimeField.findField(token.group("unit"));
        if (token.group("unit").isEmpty()) {
          // A bare number is seconds at the end, and days before a time.
          checkSyntax(end == units.length() || units.substring(end).matches("[+-]?\\d+:.*"));
          field = end == units.length() ? TimeField.SECOND : TimeField.DAY;
        }
        checkSyntax(
            field != null
                && field != TimeField.QUARTER
                && field.getMicros() + field.getMonths() > 0);
        addQuantity(token.group("sign") + token.group("number"), requireNonNull(field));
      }
    }
    checkSyntax(end > 0 && end == units.length());
  }

  /** Adds H:M, H:M:S[.F] or M:S.F. */
  private void addTime(Matcher token, int sign) {
    List.of(
            TimeField.HOUR,
            TimeField.MINUTE,
            TimeField.SECOND,
            TimeField.MILLISECOND,
            TimeField.MICROSECOND)
        .forEach(this::markField);
    hasTime = true;
    String fraction = token.group("fraction");
    String third = token.group("third");
    long seconds =
        third == null && fraction != null
            ? parseBounded(token.group("first"), 59) * 60 + parseBounded(token.group("second"), 60)
            : Math.addExact(
                Math.multiplyExact(Long.parseLong(token.group("first")), 3600),
                parseBounded(token.group("second"), 59) * 60
                    + (third == null ? 0 : parseBounded(third, 60)));
    long fractionMicros =
        fraction == null ? 0 : (long) Math.rint(Double.parseDouble("0" + fraction) * 1e6);
    micros =
        Math.addExact(
            micros,
            sign
                * Math.addExact(
                    Math.multiplyExact(seconds, DateTimes.MICROS_PER_SECOND), fractionMicros));
  }

  /** Adds a quantity; its fraction spills into smaller fields, but from years only into months. */
  private void addQuantity(String number, TimeField field) {
    markField(field);
    BigDecimal quantity = new BigDecimal(number);
    long whole = quantity.toBigInteger().longValueExact();
    double fraction = quantity.remainder(BigDecimal.ONE).doubleValue();
    if (isStrict && field == TimeField.SECOND && fraction != 0) {
      markField(TimeField.MILLISECOND);
      markField(TimeField.MICROSECOND);
    }
    if (field.getMonths() > 1) {
      months +=
          (long) Math.toIntExact(whole) * field.getMonths()
              + (long) Math.rint(fraction * field.getMonths());
    } else if (field.isShorterThanDay()) {
      micros = Math.addExact(micros, Math.multiplyExact(whole, field.getMicros()));
      addFractionalMicros(fraction * field.getMicros());
    } else if (isStrict && field == TimeField.DAY) {
      days += Math.toIntExact(whole);
      addFractionalMicros(fraction * DateTimes.MICROS_PER_DAY);
    } else {
      long unitDays =
          field == TimeField.MONTH
              ? Intervals.DAYS_PER_MONTH
              : field.getMicros() / DateTimes.MICROS_PER_DAY;
      if (field == TimeField.MONTH) {
        months += Math.toIntExact(whole);
      } else {
        days += Math.toIntExact(whole) * unitDays;
      }
      double fractionDays = fraction * unitDays;
      days += (long) fractionDays;
      addFractionalMicros(fractionDays % 1 * DateTimes.MICROS_PER_DAY);
    }
  }

  private void addFractionalMicros(double amount) {
    // PostgreSQL silently drops the fraction of a day that follows a time.
    checkSyntax(!isStrict || !hasTime || Math.rint(amount) == 0);
    micros = Math.addExact(micros, (long) amount + (long) Math.rint(amount % 1));
  }

  private static long parseBounded(String digits, int maxValue) {
    long value = Long.parseLong(digits);
    if (value > maxValue) {
      throw new ArithmeticException(digits + " exceeds " + maxValue);
    }
    return value;
  }

  private void markField(TimeField field) {
    checkSyntax(seenFields.add(field));
  }

  private void checkSyntax(boolean isValid) {
    if (!isValid) {
      throw new TermflowException(
          SqlState.INVALID_DATETIME_FORMAT,
          "invalid input syntax for type interval: " + ValueFormat.quoteInput(text));
    }
  }
}
