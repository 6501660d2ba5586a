package io.termflow.dataflow.value;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Time zone names. A zone whose offset never changes is returned as a {@link ZoneOffset}. */
public final class TimeZones {
  private static final Pattern POSIX_OFFSET =
      Pattern.compile(
          "(?:[a-z]{3,}|<[^>]*>)?([+-]?)([0-9]{1,2})(?::([0-9]{1,2}))?(?::([0-9]{1,2}))?");

  private static final Pattern ISO_OFFSET =
      Pattern.compile("([+-])(1[0-5]|0?[0-9])(?:([0-5][0-9])|:([0-5]?[0-9])(?::([0-5]?[0-9]))?)?");

  private static final Pattern INTERVAL_SETTING = Pattern.compile("(?i)interval *'([^']*)'");
  private static final Pattern HOURS_SETTING = Pattern.compile("[+-]?[0-9]{1,2}(\\.[0-9]+)?");

  private TimeZones() {}

  /**
   * Returns the POSIX name of a TimeZone setting such as {@code 3} or {@code INTERVAL '+03:00'},
   * which is east of Greenwich, and any other {@code value} unchanged.
   */
  public static String convertOffsetSetting(String value) {
    if (HOURS_SETTING.matcher(value).matches()) {
      return formatPosixName(parseHours(value));
    }
    Matcher setting = INTERVAL_SETTING.matcher(value);
    if (!setting.matches()) {
      return value;
    }
    Interval interval = IntervalParser.parse(setting.group(1), /* isStrict= */ true);
    if (interval.months() != 0 || interval.days() != 0) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "time zone " + value + " must not include months or days");
    }
    return formatPosixName(interval.micros() / 1_000_000);
  }

  /** Returns seconds. */
  private static long parseHours(String hours) {
    return (long) (Double.parseDouble(hours) * 3600);
  }

  private static String formatPosixName(long seconds) {
    String magnitude =
        seconds == 0 ? "00" : createOffset(seconds).getId().substring(1).replaceFirst(":00$", "");
    return (seconds < 0 ? "<-%s>+%s" : "<+%s>-%s").formatted(magnitude, magnitude);
  }

  /**
   * Resolves a value of the TimeZone setting. {@code ZoneId.of} restores the result from its id.
   */
  public static ZoneId parseZone(String name) {
    if (HOURS_SETTING.matcher(name).matches()) {
      return createOffset(parseHours(name));
    }
    ZoneId region =
        Regions.BY_LOWER_CASE_NAME.containsKey(name.toLowerCase(Locale.ROOT))
            ? findRegion(name)
            : null;
    return region != null ? region : parseZoneArgument(checkOffsetFields(name));
  }

  /**
   * Resolves the zone of AT TIME ZONE: an abbreviation, a region, or a POSIX offset, in which a
   * positive number is west of Greenwich.
   */
  public static ZoneId parseZoneArgument(String name) {
    ZoneId zone = findZone(name);
    if (zone == null) {
      throw createUnknownZoneError(name);
    }
    return zone;
  }

  /**
   * Returns {@code name}, unless {@link #hasLargeOffsetField} holds. The parsers accept such a
   * name, because stored plans must retract the rows that they have added.
   */
  public static String checkOffsetFields(String name) {
    if (hasLargeOffsetField(name)) {
      throw createUnknownZoneError(name);
    }
    return name;
  }

  /** Returns whether {@code name} is a POSIX offset with over 59 minutes or 60 seconds. */
  static boolean hasLargeOffsetField(String name) {
    if (name.indexOf(':') < 0) {
      return false;
    }
    Matcher posix = POSIX_OFFSET.matcher(name.toLowerCase(Locale.ROOT));
    return posix.matches() && (parseGroup(posix, 3) > 59 || parseGroup(posix, 4) > 60);
  }

  private static TermflowException createUnknownZoneError(String name) {
    return new TermflowException(
        SqlState.INVALID_PARAMETER_VALUE,
        "time zone " + ValueFormat.quoteInput(name) + " not recognized");
  }

  /**
   * Like {@link #parseZoneArgument}, but a number needs a sign, and is positive east of Greenwich.
   */
  public static ZoneId parseIsoZone(String name) {
    Matcher offset = ISO_OFFSET.matcher(name);
    if (offset.matches()) {
      long seconds =
          parseGroup(offset, 2) * 3600
              + (parseGroup(offset, 3) + parseGroup(offset, 4)) * 60
              + parseGroup(offset, 5);
      return createOffset(offset.group(1).equals("-") ? -seconds : seconds);
    }
    if (name.matches("(?s)[-+0-9].*")) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "numeric time zone "
              + ValueFormat.quoteInput(name)
              + " must have a sign, and be less than 16 hours");
    }
    return parseZoneArgument(name);
  }

  private static long parseGroup(Matcher matcher, int group) {
    return matcher.group(group) == null ? 0 : Long.parseLong(matcher.group(group));
  }

  public static ZoneOffset createOffset(long seconds) {
    if (seconds < -18 * 3600 || seconds > 18 * 3600) {
      throw new TermflowException(
          SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
          "time zone displacement out of range: " + seconds + " seconds");
    }
    return ZoneOffset.ofTotalSeconds((int) seconds);
  }

  public static @Nullable ZoneId findZone(String name) {
    String lowerCase = name.toLowerCase(Locale.ROOT);
    String offset =
        switch (lowerCase) {
          case "z", "zulu", "ut", "utc", "gmt", "wet" -> "Z";
          case "cet", "met", "bst", "wat" -> "+01";
          case "cest", "mest", "eet", "sast" -> "+02";
          case "eest", "eat" -> "+03";
          case "hkt", "awst" -> "+08";
          case "jst", "kst" -> "+09";
          case "acst" -> "+09:30";
          case "aest" -> "+10";
          case "aedt" -> "+11";
          case "nzst" -> "+12";
          case "nzdt" -> "+13";
          case "adt", "brt" -> "-03";
          case "ast", "edt" -> "-04";
          case "est", "cdt" -> "-05";
          case "cst", "mdt" -> "-06";
          case "mst", "pdt" -> "-07";
          case "pst", "akdt" -> "-08";
          case "akst" -> "-09";
          case "hst" -> "-10";
          default -> null;
        };
    if (offset != null) {
      return ZoneOffset.of(offset);
    }
    Matcher posix = POSIX_OFFSET.matcher(lowerCase);
    if (!posix.matches()) {
      return findRegion(name);
    }
    long seconds = 0;
    for (int group = 2; group <= 4; group++) {
      seconds = seconds * 60 + parseGroup(posix, group);
    }
    return createOffset(posix.group(1).equals("-") ? seconds : -seconds);
  }

  private static @Nullable ZoneId findRegion(String name) {
    String id = Regions.BY_LOWER_CASE_NAME.get(name.toLowerCase(Locale.ROOT));
    return id == null ? null : ZoneId.of(id).normalized();
  }

  /** Loads the time zone database on first use. */
  private static final class Regions {
    static final Map<String, String> BY_LOWER_CASE_NAME =
        ZoneId.getAvailableZoneIds().stream()
            .collect(Collectors.toMap(id -> id.toLowerCase(Locale.ROOT), id -> id));
  }
}
