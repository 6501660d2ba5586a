package io.termflow.frontend.system;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.value.Utf8;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.QualifiedName;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The results of termflow.get_epoch, with a row per input partition of an epoch, and of
 * termflow.get_prefix, which has the tables of input views in place of those views.
 */
public final class EpochTable {
  /** Below the ids of the system tables. */
  private static final long FIRST_RELATION_ID = -1000;

  private static final List<Relation.ColumnDefinition> COLUMNS =
      SystemTable.parseColumns(
          "epoch bigint, epoch_time timestamptz, input_name, partition_id integer, start_offset bigint, end_offset bigint");

  private static final List<String> FUNCTION_NAMES = List.of("get_epoch", "get_prefix");

  private EpochTable() {}

  /**
   * Returns the virtual relation of a statement's call number {@code callIndex}, or null for
   * another function.
   */
  public static @Nullable Relation createRelation(QualifiedName function, int callIndex) {
    for (int index = 0; index < FUNCTION_NAMES.size(); index++) {
      String name = FUNCTION_NAMES.get(index);
      if (function.equals(QualifiedName.of("termflow", name))) {
        return new Relation.Table(
            FIRST_RELATION_ID - (long) callIndex * FUNCTION_NAMES.size() - index,
            name,
            COLUMNS,
            List.of(),
            1,
            -1);
      }
    }
    return null;
  }

  public static Batch computeRows(
      long relationId,
      Relation.View view,
      CatalogMessage.ViewEpoch status,
      CatalogVersion catalog) {
    CommittedEpoch epoch = requireNonNull(status.committed());
    boolean isPrefix = (FIRST_RELATION_ID - relationId) % FUNCTION_NAMES.size() == 1;
    List<PartitionRange> ranges =
        Stream.concat(
                epoch.listRelationOffsets().stream(),
                isPrefix ? status.furtherRanges().stream() : Stream.empty())
            .filter(
                range ->
                    isPrefix
                        ? catalog.getRelation(range.relationId()) instanceof Relation.Table
                        : view.hasSource(range.relationId()))
            .toList();
    int rowCount = ranges.size();
    long[][] longs = new long[COLUMNS.size()][rowCount];
    BytesVectorBuilder names = new BytesVectorBuilder(rowCount);
    for (int row = 0; row < rowCount; row++) {
      PartitionRange range = ranges.get(row);
      longs[0][row] = view.getEpochOffset() + epoch.epoch();
      longs[1][row] = epoch.timeMicros();
      names.appendBytes(Utf8.encode(catalog.getRelation(range.relationId()).name()));
      longs[3][row] = range.partition();
      longs[4][row] = range.startOffset();
      longs[5][row] =
          range.endOffset()
              + (catalog.getRelation(range.relationId()) instanceof Relation.View input
                  ? input.getEpochOffset()
                  : 0);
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
