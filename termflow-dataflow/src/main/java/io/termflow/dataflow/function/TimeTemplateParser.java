package io.termflow.dataflow.function;

import static io.termflow.dataflow.value.DateTimes.MICROS_PER_DAY;
import static io.termflow.dataflow.value.DateTimes.MICROS_PER_HOUR;
import static io.termflow.dataflow.value.DateTimes.MICROS_PER_MINUTE;
import static io.termflow.dataflow.value.DateTimes.MICROS_PER_SECOND;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.value.DateTimes;
import io.termflow.dataflow.value.Numerics;
import io.termflow.dataflow.value.TimeZones;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.Month;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Reads one text by a template. Unlike PostgreSQL, it refuses text that does not fit the template.
 */
final class TimeTemplateParser {
  private static final Set<String> NON_DIGIT_KEYWORDS =
      Set.of("MONTH", "MON", "DAY", "DY", "AM", "PM", "A.M.", "P.M.", "TZH");

  private final String text;
  private final Map<String, Integer> fields = new HashMap<>();
  private final boolean isRevised;
  private final boolean isStrict;
  private int position;
  private int offsetSign = 1;
  private boolean needsAllDigits;

  /** The characters skipped since the last field, less the template's separators since then. */
  private int extraSkipCount;

  /**
   * Only with {@code isRevised} do offsets and repeated fractions follow PostgreSQL. Only {@code
   * isStrict} refuses a short number before another one, and checks the time of a date.
   */
  TimeTemplateParser(String text, TimeTemplate template, boolean isRevised, boolean isStrict) {
    this.text = text;
    this.isStrict = isStrict;
    this.isRevised = isRevised;
    List<TimeTemplate.Item> items = template.getItems();
    for (int index = 0; index < items.size() && position < text.length(); index++) {
      TimeTemplate.Item item = items.get(index);
      TimeTemplate.Item next = index + 1 < items.size() ? items.get(index + 1) : null;
      if (!item.keyword().isEmpty()) {
        skipSpaces();
        boolean isFixedWidth =
            next != null
                && !next.keyword().isEmpty()
                && !item.isFillMode()
                && item.ordinalSuffix().isEmpty();
        needsAllDigits =
            isStrict
                && isFixedWidth
                && next != null
                && !NON_DIGIT_KEYWORDS.contains(next.keyword());
        readField(item, isFixedWidth);
        position = Math.min(text.length(), position + item.ordinalSuffix().length());
        extraSkipCount = 0;
        skipSpaces();
      } else if (Character.isLetterOrDigit(item.text().codePointAt(0))) {
        checkInput(
            text.regionMatches(true, position, item.text(), 0, item.text().length()), item.text());
        position += item.text().length();
      } else if (!Character.isLetterOrDigit(text.codePointAt(position))
          && !(!isRevised
              && next != null
              && next.keyword().equals("TZH")
              && "+-".indexOf(text.charAt(position)) >= 0)) {
        position++;
      } else {
        extraSkipCount--;
      }
    }
    skipSpaces();
    checkInput(position == text.length(), "the end of the template");
  }

  long toDay() {
    if (isStrict) {
      computeTimeMicros();
    }
    int year = getField("YYYY", 0);
    if (fields.containsKey("DDD")) {
      long day = DateTimes.toDay(year, 1, 1) + getField("DDD", 0) - 1;
      checkRange(
          LocalDate.ofEpochDay(day).getYear() == year
              && !fields.containsKey("MM")
              && !fields.containsKey("DD"));
      return day;
    }
    return DateTimes.toDay(year, getField("MM", 1), getField("DD", 1));
  }

  /** Validates the time and the offset. */
  private long computeTimeMicros() {
    int hour = getField("HH", 0);
    if (fields.containsKey("PM")) {
      checkInput(hour >= 1 && hour <= 12, "the 12-hour clock");
      hour = hour % 12 + 12 * getField("PM", 0);
    }
    int fractionMicros = getField("MS", 0) + getField("US", 0);
    checkRange(
        hour < 24
            && fractionMicros < MICROS_PER_SECOND
            && getField("MI", 0) < 60
            && getField("SS", 0) < 60
            && getField("TZH", 0) < 16
            && getField("TZM", 0) < 60);
    return hour * MICROS_PER_HOUR
        + getField("MI", 0) * MICROS_PER_MINUTE
        + getField("SS", 0) * MICROS_PER_SECOND
        + fractionMicros;
  }

  long toTimestamp(ZoneId defaultZone) {
    long local = computeTimeMicros() + toDay() * MICROS_PER_DAY;
    ZoneId zone =
        fields.containsKey("TZH") || (isRevised && fields.containsKey("TZM"))
            ? TimeZones.createOffset(
                offsetSign * (getField("TZH", 0) * 3600L + getField("TZM", 0) * 60L))
            : defaultZone;
    return DateTimes.checkTimestamp(DateTimes.toUtc(local, zone));
  }

  /** A number has a fixed width if another field follows it directly. */
  private void readField(TimeTemplate.Item item, boolean isFixedWidth) {
    String keyword = item.keyword();
    switch (keyword) {
      case "YYYY", "DDD", "MM", "DD", "MI", "SS", "TZM" ->
          setField(
              keyword,
              readNumber(item, isFixedWidth ? (keyword.equals("TZM") ? 2 : keyword.length()) : 9));
      case "YY" -> {
        int start = position;
        int year = readNumber(item, isFixedWidth ? 2 : 4);
        checkInput(position - start != 3, keyword);
        setField("YYYY", position - start == 4 ? year : year + (year < 70 ? 2000 : 1900));
      }
      case "HH24", "HH12", "HH" -> {
        setField("HH", readNumber(item, 2));
        if (!keyword.equals("HH24")) {
          fields.putIfAbsent("PM", 0);
        }
      }
      case "MS", "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> {
        int start = position;
        int digits = readNumber(item, TimeTemplate.getFractionWidth(keyword));
        setField(
            isRevised && keyword.equals("MS") ? "MS" : "US",
            digits * (int) Numerics.getPowerOfTen(6 - (position - start)));
      }
      case "TZH" -> {
        if (text.startsWith("-", position) || text.startsWith("+", position)) {
          offsetSign = text.charAt(position++) == '-' ? -1 : 1;
        } else {
          // A separator of the template can have consumed the sign.
          offsetSign =
              isRevised && extraSkipCount > 0 && text.startsWith("-", position - 1) ? -1 : 1;
        }
        setField(keyword, readNumber(item, 2));
      }
      case "MONTH", "MON" ->
          setField("MM", 1 + readName(item, listNames(Month.values(), keyword.equals("MON"))));
      case "DAY", "DY" -> readName(item, listNames(DayOfWeek.values(), keyword.equals("DY")));
      case "AM", "PM", "A.M.", "P.M." ->
          fields.put(
              "PM",
              readName(item, List.of("A" + keyword.substring(1), "P" + keyword.substring(1))));
      default -> throw TimeTemplate.createUnsupported(item.text());
    }
  }

  private static List<String> listNames(Enum<?>[] values, boolean isAbbreviated) {
    return Arrays.stream(values)
        .map(value -> isAbbreviated ? value.name().substring(0, 3) : value.name())
        .toList();
  }

  private int readName(TimeTemplate.Item item, List<String> names) {
    int index =
        IntStream.range(0, names.size())
            .filter(
                candidate ->
                    text.regionMatches(
                        true, position, names.get(candidate), 0, names.get(candidate).length()))
            .findFirst()
            .orElse(-1);
    checkInput(index >= 0, item.text());
    position += names.get(index).length();
    return index;
  }

  private int readNumber(TimeTemplate.Item item, int maxWidth) {
    int start = position;
    while (position < Math.min(text.length(), start + maxWidth)
        && text.charAt(position) >= '0'
        && text.charAt(position) <= '9') {
      position++;
    }
    checkInput(needsAllDigits ? position == start + maxWidth : position > start, item.text());
    return Integer.parseInt(text, start, position, 10);
  }

  private void skipSpaces() {
    while (text.startsWith(" ", position)) {
      position++;
      extraSkipCount++;
    }
  }

  private int getField(String keyword, int defaultValue) {
    return fields.getOrDefault(keyword, defaultValue);
  }

  private void setField(String keyword, int value) {
    checkInput(getField(keyword, value) == value, keyword);
    fields.put(keyword, value);
  }

  private void checkInput(boolean isValid, String expected) {
    if (!isValid) {
      throw new TermflowException(
          SqlState.INVALID_DATETIME_FORMAT, "invalid value \"" + text + "\" for " + expected);
    }
  }

  private void checkRange(boolean isValid) {
    if (!isValid) {
      throw new TermflowException(
          SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + text + "\"");
    }
  }
}
