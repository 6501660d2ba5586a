package io.termflow.log.merge;

import io.termflow.core.batch.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Visits every key that has a source row at least once. Rows may be removed meanwhile. */
final class KeyScan {
  private List<Value> cursor = List.of();

  /** The rows of an earlier release have no state, so a second pass reads the table itself. */
  private boolean isInTable;

  @Nullable List<Value> findNextKey(VersionStore versions) {
    List<Value> key = versions.findNextKey(cursor, isInTable);
    if (key == null && !isInTable && versions.getUntracked().rowCount() > 0) {
      isInTable = true;
      key = versions.findNextKey(List.of(), true);
    }
    cursor = key == null ? cursor : key;
    return key;
  }
}
