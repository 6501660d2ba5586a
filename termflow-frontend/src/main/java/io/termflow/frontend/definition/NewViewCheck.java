package io.termflow.frontend.definition;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.ViewState;
import java.util.List;
import java.util.function.Consumer;

/** Reports the outcome of a new materialized view's first run. {@code catalog} has its inputs. */
public record NewViewCheck(CatalogVersion catalog, Consumer<String> warningSink) {
  /** Throws if the view {@code name}, which has caught up or stopped, has failed on its input. */
  public void checkEpoch(String name, ViewEpoch epoch) {
    if (epoch.errorState() == SqlState.INPUT_SUSPENDED) {
      warningSink.accept(
          "materialized view \"" + name + "\" has no result yet: " + epoch.lastError());
    } else if (epoch.state() == ViewState.SUSPENDED
        || epoch.errorState() == SqlState.INPUT_RANGES_DIFFER) {
      throw new TermflowException(
          requireNonNull(epoch.errorState()),
          "materialized view \"" + name + "\" failed on its input: " + epoch.lastError());
    } else {
      warnOfRemovedRows(name, requireNonNull(epoch.committed()).offsets());
    }
  }

  /** {@code ranges} is the input that the view {@code name} has read. */
  public void warnOfRemovedRows(String name, List<PartitionRange> ranges) {
    for (long inputId :
        ranges.stream()
            .filter(range -> range.startOffset() > 0)
            .map(PartitionRange::relationId)
            .distinct()
            .toList()) {
      if (catalog.findRelation(inputId) instanceof Relation.Table table
          && table.primaryKey().isEmpty()) {
        warningSink.accept(
            "retention has removed rows of table \""
                + table.name()
                + "\", which materialized view \""
                + name
                + "\" therefore does not contain");
      }
    }
  }
}
