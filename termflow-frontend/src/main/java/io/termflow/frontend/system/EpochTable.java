package io.termflow.frontend.system;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.value.Utf8;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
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
    int rowCount = epoch.offsets().size();
    long[][] longs = new long[COLUMNS.size()][rowCount];
    BytesVectorBuilder names = new BytesVectorBuilder(rowCount);
    for (int row = 0; row < rowCount; row++) {
      PartitionRange range = epoch.offsets().get(row);
      longs[0][row] = epoch.epoch();
      longs[1][row] = epoch.timeMicros();
      names.appendBytes(Utf8.encode(catalog.getRelation(range.relationId()).name()));
      longs[3][row] = range.partition();
      longs[4][row] = range.startOffset();
      longs[5][row] = range.endOffset();
    }
    List<Vector> columns = new ArrayList<>(longs.length);
    for (int column = 0; column < longs.length; column++) {
      columns.add(
          COLUMNS.get(column).type().isLong()
              ? new LongVector(longs[column], null)
              : names.build());
    }
    return new Batch(rowCount, columns, null);
  }
}
