package io.termflow.frontend.sink;

import io.termflow.connector.sink.SinkStoppedException;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a sink's target stores with each transaction.
 *
 * @param offset the end of the delivered frames
 * @param recorderId that of the last delivered frame
 * @param epoch the last one that is delivered whole, or 0
 */
record DeliveryProgress(long term, long offset, long recorderId, long epoch) {
  private static final Pattern FORMAT =
      Pattern.compile(
          "v1 term=(\\d{1,18}) offset=(\\d{1,18}) recorder=(\\p{XDigit}{16}) epoch=(\\d{1,18})");

  static DeliveryProgress parseText(String text) {
    Matcher fields = FORMAT.matcher(text);
    if (!fields.matches()) {
      throw new SinkStoppedException(
          "another program has overwritten the sink's progress in the target; drop the sink and create it again");
    }
    return new DeliveryProgress(
        Long.parseLong(fields.group(1)),
        Long.parseLong(fields.group(2)),
        HexFormat.fromHexDigitsToLong(fields.group(3)),
        Long.parseLong(fields.group(4)));
  }

  String formatText() {
    return "v1 term="
        + term
        + " offset="
        + offset
        + " recorder="
        + HexFormat.of().toHexDigits(recorderId)
        + " epoch="
        + epoch;
  }
}
