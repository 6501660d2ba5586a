package io.termflow.protocol.model;

import org.jspecify.annotations.Nullable;

/**
 * The part of a Kafka record that fills a column with METADATA FROM.
 *
 * @param headerName null unless {@code kind} is {@code HEADER}
 */
public record RecordField(Kind kind, @Nullable String headerName) {
  public enum Kind {
    KEY,
    VALUE,
    TIMESTAMP,
    PARTITION,
    OFFSET,
    HEADERS,
    HEADER
  }
}
