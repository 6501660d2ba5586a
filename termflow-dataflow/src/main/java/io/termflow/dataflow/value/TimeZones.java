package io.termflow.dataflow.value;

import java.time.ZoneId;

/** Time zone names. */
public final class TimeZones {
  private TimeZones() {}

  /**
   * Resolves a value of the TimeZone setting. {@code ZoneId.of} restores the result from its id.
   */
  public static ZoneId parseZone(String name) {
    return ZoneId.of(name);
  }
}
