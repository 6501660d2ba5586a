package io.termflow.dataflow.value;

/** The three independent fields of an interval. */
public record Interval(int months, int days, long micros) {
  public boolean hasFixedLength() {
    return months == 0 && days == 0;
  }
}
