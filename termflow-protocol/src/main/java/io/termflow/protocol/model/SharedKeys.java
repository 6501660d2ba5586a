package io.termflow.protocol.model;

import io.termflow.core.batch.Value;
import java.util.List;

/**
 * The keys of a Debezium table that several source rows have recently shared.
 *
 * @param version of the snapshots in a table's {@link KafkaPosition}s, the highest one is valid
 * @param incompleteTransactions those with replaced rows that {@code entries} lacks
 */
public record SharedKeys(
    long version, List<SharedKey> entries, List<SourceTransaction> incompleteTransactions) {
  /** The hash of an identity or a transaction that no event has named. */
  public static final long UNKNOWN = 0;

  /** A transaction of the source database, as read from one Kafka partition. */
  public record SourceTransaction(int partition, long hash) {}

  /** {@code identity} is the hash of the record key, or without one of the source's values. */
  public record SourceRow(long identity, List<Value> values) {}

  /**
   * @param transaction the one that gave the key a second row
   * @param replacedRows the source rows that have the key beside the table's row, oldest first
   * @param identity of the table's row
   * @param removedIdentity of the row that was last removed from the key
   * @param canBeRepeat whether an event that added a row may have been read before
   */
  public record SharedKey(
      long keyHash,
      SourceTransaction transaction,
      List<SourceRow> replacedRows,
      long identity,
      long removedIdentity,
      boolean canBeRepeat) {}
}
