package io.termflow.connector.kafka;

import java.nio.ByteBuffer;
import org.apache.kafka.clients.consumer.ConsumerRecords;

/** Converts the records of a session's polls into the changes and positions of its writers. */
interface RecordConverter {
  /** Follows the creation of writers, before the consumer seeks to their positions. */
  default void preparePartitions() {}

  /** Passes the records of one poll to the writers, up to the first that stops its partition. */
  void addRecords(ConsumerRecords<ByteBuffer, ByteBuffer> records);

  /** Returns whether a stored position has moved back, behind that of the consumer. */
  default boolean requiresNewSession() {
    return false;
  }
}
