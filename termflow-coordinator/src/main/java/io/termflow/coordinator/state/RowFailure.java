package io.termflow.coordinator.state;

import io.termflow.coordinator.state.RetainedEpochs.PinnedEpoch;
import io.termflow.dataflow.failure.FailedRow;
import io.termflow.dataflow.operator.RowDescriber;
import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.model.Relation;
import org.jspecify.annotations.Nullable;

/**
 * The committed epoch of a view has failing rows. The view keeps its term and goes on committing,
 * but is reported as suspended, and its readers receive {@code lastGood}.
 *
 * @param row one of the failing rows
 * @param lastGood the last epoch without failing rows, if there was one
 * @param freshMicros the time up to which {@code lastGood}, or else the first epoch, contains all
 *     input
 */
public record RowFailure(FailedRow row, @Nullable PinnedEpoch lastGood, long freshMicros) {
  public static RowDescriber createDescriber(RelationCatalog catalog, long viewId) {
    return new RowDescriber(
        catalog.getView(viewId).plan(),
        id -> catalog.getRelation(id).name(),
        id ->
            catalog.getRelation(id).columns().stream()
                .map(Relation.ColumnDefinition::name)
                .toList());
  }
}
