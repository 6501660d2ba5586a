package io.termflow.dataflow.function;

import static io.termflow.dataflow.value.DateTimes.MICROS_PER_DAY;
import static io.termflow.dataflow.value.DateTimes.MICROS_PER_HOUR;
import static io.termflow.dataflow.value.DateTimes.MICROS_PER_MINUTE;
import static io.termflow.dataflow.value.DateTimes.MICROS_PER_SECOND;

import io.termflow.core.TermflowException;
import io.termflow.dataflow.value.DateTimes;
import io.termflow.dataflow.value.Interval;
import io.termflow.dataflow.value.Numerics;
import io.termflow.dataflow.value.TimeField;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A template of to_char, to_timestamp and to_date. */
final class TimeTemplate {
  /** Each keyword precedes its prefixes. Lower-case spellings are keywords too. */
  private static final List<String> KEYWORDS =
      List.of(
          "A.D.", "A.M.", "AD", "AM", "B.C.", "BC", "CC", "DAY", "Day", "DDD", "DD", "DY", "Dy",
          "D", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6", "FX", "HH24", "HH12", "HH", "IDDD", "ID",
          "IW", "IYYY", "IYY", "IY", "I", "J", "MI", "MM", "MONTH", "Month", "MON", "Mon", "MS",
          "OF", "P.M.", "PM", "Q", "RM", "SSSSS", "SSSS", "SS", "TZH", "TZM", "TZ", "US", "WW", "W",
          "Y,YYY", "YYYY", "YYY", "YY", "Y");

  /**
   * A keyword or one literal character.
   *
   * @param keyword in upper case; empty for a literal
   * @param text as the template spells it
   * @param isFillMode whether the prefix FM suppresses padding
   * @param ordinalSuffix "TH", "th" or empty
   */
  record Item(String keyword, String text, boolean isFillMode, String ordinalSuffix) {}

  private final List<Item> items = new ArrayList<>();

  /** PostgreSQL accepts the suffix SP (spell mode) in place of TH, and does not implement it. */
  TimeTemplate(String template, boolean ignoresSpellSuffix) {
    boolean isQuoted = false;
    int position = 0;
    while (position < template.length()) {
      boolean isFillMode =
          !isQuoted && (template.startsWith("FM", position) || template.startsWith("fm", position));
      position += isFillMode ? 2 : 0;
      if (!isQuoted
          && (template.startsWith("TM", position) || template.startsWith("tm", position))) {
        throw createUnsupported("TM");
      }
      String text = isQuoted ? null : findKeyword(template, position);
      if (text != null) {
        position += text.length();
        String suffix =
            template.startsWith("TH", position)
                ? "TH"
                : template.startsWith("th", position) ? "th" : "";
        position += ignoresSpellSuffix && template.startsWith("SP", position) ? 2 : suffix.length();
        items.add(new Item(text.toUpperCase(Locale.ROOT), text, isFillMode, suffix));
      } else if (template.startsWith("\"", position)) {
        isQuoted = !isQuoted;
        position++;
      } else if (position < template.length()) {
        position +=
            template.startsWith(isQuoted ? "\\" : "\\\"", position)
                    && position + 1 < template.length()
                ? 1
                : 0;
        String literal = Character.toString(template.codePointAt(position));
        items.add(new Item("", literal, false, ""));
        position += literal.length();
      }
    }
  }

  static TermflowException createUnsupported(String keyword) {
    return TermflowException.createUnsupported("template pattern \"" + keyword + "\"");
  }

  List<Item> getItems() {
    return items;
  }

  String formatTimestamp(long micros, ZoneId zone) {
    long offset = DateTimes.getOffset(micros, zone);
    LocalDate date = DateTimes.toDate(micros + offset);
    return formatItems(
        Math.floorMod(micros + offset, MICROS_PER_DAY),
        item -> formatDateItem(item, date, offset / MICROS_PER_MINUTE));
  }

  String formatInterval(Interval interval) {
    return formatItems(
        interval.micros(),
        item ->
            switch (item.keyword()) {
              case "YYYY" -> formatNumber(item, interval.months() / 12, 4);
              case "MM" -> formatNumber(item, interval.months() % 12, 2);
              case "DD" -> formatNumber(item, interval.days(), interval.days() < 0 ? 1 : 2);
              default -> throw createUnsupported(item.text());
            });
  }

  private static @Nullable String findKeyword(String template, int position) {
    for (String keyword : KEYWORDS) {
      if (template.startsWith(keyword, position)
          || template.startsWith(keyword.toLowerCase(Locale.ROOT), position)) {
        return template.substring(position, position + keyword.length());
      }
    }
    return null;
  }

  private String formatItems(long micros, Function<Item, String> formatOther) {
    StringBuilder result = new StringBuilder();
    long hour = micros / MICROS_PER_HOUR;
    for (Item item : items) {
      String keyword = item.keyword();
      result.append(
          switch (keyword) {
            case "" -> item.text();
            case "FX" -> "";
            case "HH24" -> formatNumber(item, hour, 2);
            case "HH", "HH12" ->
                formatNumber(
                    item, hour % 12 == 0 ? 12 : hour % 12, hour < 0 && hour % 12 == 0 ? 3 : 2);
            case "MI" -> formatNumber(item, micros / MICROS_PER_MINUTE % 60, 2);
            case "SS" -> formatNumber(item, micros / MICROS_PER_SECOND % 60, 2);
            case "SSSS", "SSSSS" -> formatNumber(item, micros / MICROS_PER_SECOND, 1);
            case "MS", "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> {
              int width = getFractionWidth(keyword);
              yield padNumber(
                  micros % MICROS_PER_SECOND / Numerics.getPowerOfTen(6 - width),
                  micros < 0 && micros % MICROS_PER_SECOND != 0 ? width - 1 : width);
            }
            case "AM", "PM", "A.M.", "P.M." ->
                matchCase(item, (hour % 24 >= 12 ? "P" : "A") + keyword.substring(1));
            default -> formatOther.apply(item);
          });
    }
    return result.toString();
  }

  static int getFractionWidth(String keyword) {
    return keyword.equals("MS") ? 3 : keyword.equals("US") ? 6 : keyword.charAt(2) - '0';
  }

  private static String formatDateItem(Item item, LocalDate date, long offsetMinutes) {
    String keyword = item.keyword();
    String offsetHours =
        (offsetMinutes < 0 ? "-" : "+")
            + padNumber(
                Math.abs(offsetMinutes) / 60, item.isFillMode() && keyword.equals("OF") ? 1 : 2);
    return switch (keyword) {
      case "YYYY", "YYY", "YY", "Y", "IYYY", "IYY", "IY", "I" -> {
        long year =
            Math.abs(
                TimeExtraction.extractDateField(
                    keyword.startsWith("I") ? TimeField.ISOYEAR : TimeField.YEAR, date));
        yield formatNumber(
            item,
            keyword.length() == 4 ? year : year % Numerics.getPowerOfTen(keyword.length()),
            keyword.length());
      }
      case "MONTH", "MON" -> formatName(item, date.getMonth().name(), keyword.equals("MON"));
      case "DAY", "DY" -> formatName(item, date.getDayOfWeek().name(), keyword.equals("DY"));
      case "MM" -> formatNumber(item, date.getMonthValue(), 2);
      case "DDD" -> formatNumber(item, date.getDayOfYear(), 3);
      case "DD" -> formatNumber(item, date.getDayOfMonth(), 2);
      case "D" -> formatNumber(item, date.getDayOfWeek().getValue() % 7 + 1, 1);
      case "ID" -> formatNumber(item, date.getDayOfWeek().getValue(), 1);
      case "W" -> formatNumber(item, (date.getDayOfMonth() + 6) / 7, 1);
      case "WW" -> formatNumber(item, (date.getDayOfYear() + 6) / 7, 2);
      case "IW" -> formatNumber(item, TimeExtraction.extractDateField(TimeField.WEEK, date), 2);
      case "Q" -> formatNumber(item, TimeExtraction.extractDateField(TimeField.QUARTER, date), 1);
      case "CC" -> formatNumber(item, TimeExtraction.extractDateField(TimeField.CENTURY, date), 2);
      case "J" -> formatNumber(item, date.toEpochDay() - DateTimes.MIN_DAY, 1);
      case "AD", "BC" -> matchCase(item, date.getYear() > 0 ? "AD" : "BC");
      case "TZH" -> offsetHours;
      case "TZM" -> padNumber(Math.abs(offsetMinutes) % 60, 2);
      case "OF" ->
          offsetMinutes % 60 == 0
              ? offsetHours
              : offsetHours + ":" + padNumber(Math.abs(offsetMinutes) % 60, 2);
      default -> throw createUnsupported(item.text());
    };
  }

  private static String formatName(Item item, String name, boolean isAbbreviated) {
    return matchCase(
        item,
        isAbbreviated
            ? name.substring(0, 3)
            : item.isFillMode() ? name : name + " ".repeat(9 - name.length()));
  }

  /** Gives {@code upperCase} the capitalization of the item's keyword. */
  private static String matchCase(Item item, String upperCase) {
    int keptCount =
        item.text().equals(item.keyword())
            ? upperCase.length()
            : Character.isUpperCase(item.text().charAt(0)) ? 1 : 0;
    return upperCase.substring(0, keptCount)
        + upperCase.substring(keptCount).toLowerCase(Locale.ROOT);
  }

  private static String formatNumber(Item item, long value, int width) {
    String digits = padNumber(value, item.isFillMode() ? 1 : width);
    if (item.ordinalSuffix().isEmpty()) {
      return digits;
    }
    int lastDigit = Math.abs(value) % 100 / 10 == 1 ? 0 : (int) (Math.abs(value) % 10);
    String suffix = List.of("th", "st", "nd", "rd").get(lastDigit > 3 ? 0 : lastDigit);
    return digits + (item.ordinalSuffix().equals("TH") ? suffix.toUpperCase(Locale.ROOT) : suffix);
  }

  private static String padNumber(long value, int width) {
    String digits = Long.toString(Math.abs(value));
    return (value < 0 ? "-" : "") + "0".repeat(Math.max(0, width - digits.length())) + digits;
  }
}
