package io.termflow.dataflow.plan;

import java.util.List;

/**
 * When the rows of one scan of an append-only table stop affecting a view: as soon as any of {@code
 * expiries} has passed. Without one, every row affects the view for ever.
 */
public record InputWindow(long tableId, List<Expiry> expiries) {
  /**
   * It has passed once now() exceeds the row's {@code column} by more than {@code lagMicros}, or if
   * that is NULL. A date or a timestamp without time zone counts as one in UTC.
   */
  public record Expiry(int column, long lagMicros) {}
}
