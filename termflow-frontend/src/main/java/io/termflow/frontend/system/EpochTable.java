package io.termflow.frontend.system;

import io.termflow.core.batch.Batch;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.Relation;
import java.util.List;

/** The result of termflow.get_epoch: one row per input partition of an epoch. */
public final class EpochTable {
  /** Below the ids of the system tables. */
  private static final long FIRST_RELATION_ID = -1000;

  private static final List<Relation.ColumnDefinition> COLUMNS =
      SystemTable.parseColumns(
          "epoch bigint, epoch_time timestamptz, input_name, partition_id integer, start_offset bigint, end_offset bigint");

  private EpochTable() {}

  /** Returns the virtual relation of a statement's call number {@code callIndex}. */
  public static Relation createRelation(int callIndex) {
    return new Relation.Table(
        FIRST_RELATION_ID - callIndex, "get_epoch", COLUMNS, List.of(), 1, -1);
  }

  public static Batch computeRows(CommittedEpoch epoch, CatalogVersion catalog) {
    return SystemTable.createBatch(
        COLUMNS,
        epoch.offsets().stream()
            .map(
                range ->
                    SystemTable.createRow(
                        epoch.epoch(),
                        epoch.timeMicros(),
                        catalog.getRelation(range.relationId()).name(),
                        range.partition(),
                        range.startOffset(),
                        range.endOffset())));
  }
}
