package io.termflow.connector.kafka;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Distinguishes a record from another one that a broker has stored at its offset.
 *
 * @param checksum the CRC-32C of the key and the value
 */
public record RecordIdentity(long offset, long timestampMillis, int checksum) {
  static RecordIdentity fromRecord(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
    var checksum = new CRC32C();
    if (record.key() != null) {
      checksum.update(record.key().duplicate());
    }
    if (record.value() != null) {
      checksum.update(record.value().duplicate());
    }
    return new RecordIdentity(record.offset(), record.timestamp(), (int) checksum.getValue());
  }
}
