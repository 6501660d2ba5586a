package io.termflow.dataflow.value;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.TypeKind;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Parses those of PostgreSQL's date and timestamp spellings that have only one reading. */
final class DateTimeParser {
  private static final int MAX_LENGTH = 128;
  private static final String WEEKDAY =
      "(?:(?:sun(?:day)?|mon(?:day)?|tue(?:s|sday)?|wed(?:s|nesday)?|thu(?:r|rs|rsday)?|fri(?:day)?|sat(?:urday)?),? +)?";
  private static final String TIME =
      "(?<hour>\\d\\d?):(?<minute>\\d\\d?)(?::(?<second>\\d\\d?)(?<fraction>\\.\\d*)?)?(?: *(?<meridiem>[ap]m)(?![a-z]))?";
  private static final String COMPACT_TIME =
      "(?<hour>\\d\\d)(?<minute>\\d\\d)(?:(?<second>\\d\\d)(?<fraction>\\.\\d*)?)?(?<meridiem>)";
  private static final String SUFFIX =
      "(?: +(?<leadingEra>bc|ad)(?= +[+-][\\d:]+$))?(?: *(?<sign>[+-]) *(?<offset>\\d{1,4}|\\d\\d?:\\d\\d?(?::\\d\\d?)?)| *(?!bc$|ad$|t\\d)(?<zone>[a-z][a-z0-9_/+:-]*))?(?: +(?<era>bc|ad))?";
  private static final String YEAR = "(?<year>\\d{4,7})";
  private static final String MONTH_NAME = "(?<month>[a-z]{3,9})";
  private static final String DAY = "(?<day>\\d\\d?)";
  private static final String ISO_DATE = YEAR + "([-/.])(?<month>\\d\\d?|[a-z]{3,9})\\2" + DAY;
  private static final String COMPACT_DATE = "(?<year>\\d{4})(?<month>\\d\\d)(?<day>\\d\\d)";
  private static final Pattern MONTH_FIRST =
      compileSpelling("(?<month>\\d\\d?)([-/.])" + DAY + "\\2" + YEAR, TIME);
  private static final List<Pattern> SPELLINGS =
      List.of(
          compileSpelling(ISO_DATE, TIME),
          compileSpelling(COMPACT_DATE, TIME),
          compileSpelling(COMPACT_DATE, COMPACT_TIME),
          compileSpelling(ISO_DATE, COMPACT_TIME),
          MONTH_FIRST,
          compileSpelling(MONTH_NAME + "[-/ ]+" + DAY + "[-/, ]+" + YEAR, TIME),
          compileSpelling(DAY + "[-/ ]*" + MONTH_NAME + "[-/, ]*" + YEAR, TIME),
          compileSpelling(YEAR + " +" + MONTH_NAME + " +" + DAY, TIME),
          Pattern.compile(WEEKDAY + MONTH_NAME + " +" + DAY + " +" + TIME + " +" + YEAR + SUFFIX));

  /**
   * Adds those of access logs and of date(1). The casts of stored plans refuse them, because they
   * must retract the failures that they have counted.
   */
  private static final List<Pattern> STRICT_SPELLINGS =
      Stream.concat(
              SPELLINGS.stream(),
              Stream.of(
                  Pattern.compile(DAY + "/" + MONTH_NAME + "/" + YEAR + ":" + TIME + SUFFIX),
                  Pattern.compile(
                      WEEKDAY + MONTH_NAME + " +" + DAY + " +" + TIME + SUFFIX + " +" + YEAR),
                  Pattern.compile(
                      WEEKDAY + DAY + " +" + MONTH_NAME + " +" + TIME + SUFFIX + " +" + YEAR)))
          .toList();

  private static final List<Pattern> TIME_SPELLINGS =
      List.of(
          Pattern.compile("t?" + TIME + SUFFIX),
          Pattern.compile("t?" + COMPACT_TIME + SUFFIX),
          Pattern.compile(ISO_DATE + " +" + TIME + SUFFIX));

  private final String text;
  private final TypeKind kind;
  private final boolean isStrict;

  private DateTimeParser(String text, TypeKind kind, boolean isStrict) {
    this.isStrict = isStrict;
    this.text = text;
    this.kind = kind;
  }

  /** Returns the physical value of {@code text}, which is in {@code zone} unless it names one. */
  static long parse(String text, TypeKind kind, ZoneId zone, boolean isStrict) {
    return new DateTimeParser(text, kind, isStrict).parseText(zone);
  }

  private static Pattern compileSpelling(String date, String time) {
    return Pattern.compile(WEEKDAY + date + "(?:(?:t|,? +)" + time + ")?" + SUFFIX);
  }

  private long parseText(ZoneId zone) {
    String normalized = text.trim().toLowerCase(Locale.ROOT);
    if (kind == TypeKind.TIME && !normalized.equals("now")) {
      return parseTimeOfDay(normalized.equals("allballs") ? "00:00" : normalized);
    }
    switch (normalized) {
      case "epoch" -> {
        return 0;
      }
      case "infinity", "-infinity" -> {
        return (normalized.startsWith("-") ? -1 : 1)
            * (kind == TypeKind.DATE ? DateTimes.INFINITE_DAY : DateTimes.INFINITE_MICROS);
      }
      case "now", "today", "tomorrow", "yesterday" ->
          throw TermflowException.createUnsupported(
              kind.getSqlName() + " value \"" + normalized + "\"");
      default -> {}
    }
    for (Pattern spelling : isStrict ? STRICT_SPELLINGS : SPELLINGS) {
      Matcher fields = spelling.matcher(normalized);
      if (normalized.length() <= MAX_LENGTH && fields.matches()) {
        long day = parseDate(fields);
        long local = day * DateTimes.MICROS_PER_DAY + parseTime(fields);
        ZoneId inputZone = parseZone(fields, zone);
        return kind == TypeKind.DATE
            ? day
            : kind == TypeKind.TIMESTAMP ? local : DateTimes.toUtc(local, inputZone);
      }
    }
    throw createSyntaxError("");
  }

  /** A date and a zone are checked, and then ignored. */
  private long parseTimeOfDay(String normalized) {
    for (Pattern spelling : TIME_SPELLINGS) {
      Matcher fields = spelling.matcher(normalized);
      if (normalized.length() <= MAX_LENGTH && fields.matches()) {
        if (spelling.namedGroups().containsKey("year")) {
          parseDate(fields);
        }
        parseZone(fields, ZoneOffset.UTC);
        return parseTime(fields);
      }
    }
    throw createSyntaxError("");
  }

  private long parseDate(Matcher fields) {
    int year = getNumber(fields, "year");
    int month = parseMonth(fields.group("month"));
    int day = getNumber(fields, "day");
    if (fields.pattern().equals(MONTH_FIRST) && month != day && month <= 12 && day <= 12) {
      throw createSyntaxError(": the order of day and month is ambiguous; write YYYY-MM-DD");
    }
    if (year == 0) {
      throw createRangeError();
    }
    boolean isBc = "bc".equals(fields.group("era")) || "bc".equals(fields.group("leadingEra"));
    return DateTimes.toDay(isBc ? 1 - year : year, month, day);
  }

  private int parseMonth(String name) {
    if (Character.isDigit(name.charAt(0))) {
      return Integer.parseInt(name);
    }
    for (Month month : Month.values()) {
      String fullName = month.name().toLowerCase(Locale.ROOT);
      if (fullName.startsWith(name)
          && (name.length() == 3 || name.equals(fullName) || name.equals("sept"))) {
        return month.getValue();
      }
    }
    throw createSyntaxError("");
  }

  private long parseTime(Matcher fields) {
    int hour = getNumber(fields, "hour");
    int minute = getNumber(fields, "minute");
    int second = getNumber(fields, "second");
    String meridiem = fields.group("meridiem");
    if (meridiem != null && !meridiem.isEmpty()) {
      if (hour > 12) {
        throw createRangeError();
      }
      hour = hour % 12 + (meridiem.equals("pm") ? 12 : 0);
    }
    String fraction = fields.group("fraction");
    long micros =
        (hour * 3600L + minute * 60L + second) * DateTimes.MICROS_PER_SECOND
            + (fraction == null ? 0 : (long) Math.rint(Double.parseDouble("0" + fraction) * 1e6));
    if (minute > 59 || second > 60 || micros > DateTimes.MICROS_PER_DAY) {
      throw createRangeError();
    }
    return micros;
  }

  private ZoneId parseZone(Matcher fields, ZoneId defaultZone) {
    String name = fields.group("zone");
    if (name != null) {
      ZoneId zone =
          name.contains("/") ? TimeZones.parseZoneArgument(name) : TimeZones.findZone(name);
      // Without a time, text such as "T10" would pass for a POSIX zone.
      if (zone == null
          || (isStrict && TimeZones.hasLargeOffsetField(name))
          || (fields.group("hour") == null && name.matches(".*\\d.*"))) {
        throw createSyntaxError("");
      }
      return zone;
    }
    String offset = fields.group("offset");
    if (offset == null) {
      return defaultZone;
    }
    if (fields.group("hour") == null
        && fields.start("sign") == Math.max(fields.end("day"), fields.end("year"))
        && fields.group("sign").equals("-")) {
      throw createSyntaxError("");
    }
    String[] parts = (offset.replaceFirst("^(\\d\\d?)(\\d\\d)$", "$1:$2") + ":0:0").split(":", -1);
    int hour = Integer.parseInt(parts[0]);
    int minute = Integer.parseInt(parts[1]);
    int second = Integer.parseInt(parts[2]);
    if (hour > 15 || minute > 59 || second > 59) {
      throw new TermflowException(
          SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
          "time zone displacement out of range: " + ValueFormat.quoteInput(text));
    }
    return TimeZones.createOffset(
        (hour * 3600L + minute * 60L + second) * (fields.group("sign").equals("-") ? -1 : 1));
  }

  private static int getNumber(Matcher fields, String group) {
    String digits = fields.group(group);
    return digits == null ? 0 : Integer.parseInt(digits);
  }

  private TermflowException createSyntaxError(String detail) {
    return new TermflowException(
        SqlState.INVALID_DATETIME_FORMAT,
        "invalid input syntax for type "
            + kind.getSqlName()
            + ": "
            + ValueFormat.quoteInput(text)
            + detail);
  }

  private TermflowException createRangeError() {
    return new TermflowException(
        SqlState.DATETIME_FIELD_OVERFLOW,
        "date/time field value out of range: " + ValueFormat.quoteInput(text));
  }
}
