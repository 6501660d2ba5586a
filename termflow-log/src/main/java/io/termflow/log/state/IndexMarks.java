package io.termflow.log.state;

import io.termflow.log.state.LogCommand.KeyColumn;
import io.termflow.log.state.LogCommand.MarkIndex;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The key and the latest {@link MarkIndex marks} of each table with a primary key. All rows between
 * a mark and the next one are from one term of one leader. So two logs that have the same mark are
 * equal up to any offset that precedes their next marks, as Raft logs with the same term and index
 * are. Only the main loop changes it, and any thread may read it.
 */
public final class IndexMarks {
  private static final int MAX_MARK_COUNT = 16;

  /** {@code offset} was the end of the table when the mark was applied. */
  public record Mark(long id, long offset) {}

  public record MarkedTable(long tableId, int generation, List<KeyColumn> key, List<Mark> marks) {}

  private volatile Map<Long, MarkedTable> tables = new ConcurrentSkipListMap<>();

  IndexMarks() {}

  public Collection<MarkedTable> getTables() {
    return tables.values();
  }

  public boolean hasTable(long tableId) {
    return tables.containsKey(tableId);
  }

  /** Returns null if this generation of the table has no mark. */
  public @Nullable Long findLatestId(PartitionBounds bounds) {
    MarkedTable table = findTable(bounds);
    return table == null ? null : table.marks.getLast().id;
  }

  /**
   * Returns whether the table has the same rows below {@code offset} as any log had whose latest
   * mark was {@code markId}.
   */
  public boolean isInHistory(
      PartitionBounds bounds, List<KeyColumn> key, long markId, long offset) {
    MarkedTable table = findTable(bounds);
    if (table == null || !table.key.equals(key)) {
      return false;
    }
    long endOffset = bounds.endOffset();
    for (Mark mark : table.marks.reversed()) {
      if (mark.id == markId) {
        return offset <= endOffset;
      }
      endOffset = mark.offset;
    }
    return false;
  }

  void addMark(MarkIndex command, PartitionBounds bounds) {
    MarkedTable table = findTable(bounds);
    List<Mark> marks = new ArrayList<>(table == null ? List.of() : table.marks);
    if (marks.size() == MAX_MARK_COUNT) {
      marks.removeFirst();
    }
    marks.add(new Mark(command.markId(), bounds.endOffset()));
    tables.put(
        command.tableId(),
        new MarkedTable(command.tableId(), bounds.generation(), command.key(), marks));
  }

  void removeTable(long tableId) {
    tables.remove(tableId);
  }

  void replaceTables(List<MarkedTable> restored) {
    Map<Long, MarkedTable> replacement = new ConcurrentSkipListMap<>();
    restored.forEach(table -> replacement.put(table.tableId, table));
    tables = replacement;
  }

  private @Nullable MarkedTable findTable(PartitionBounds bounds) {
    MarkedTable table = tables.get(bounds.id().tableId());
    return table != null && table.generation == bounds.generation() ? table : null;
  }
}
