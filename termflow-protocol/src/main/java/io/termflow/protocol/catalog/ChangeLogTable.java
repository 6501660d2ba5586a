package io.termflow.protocol.catalog;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Sink;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The change logs of a catalog, with their sinks. A method that throws has changed nothing. */
final class ChangeLogTable {
  private final Map<Long, ChangeLog> logs = new TreeMap<>();

  List<ChangeLog> listLogs() {
    return List.copyOf(logs.values());
  }

  @Nullable ChangeLog findLog(long logId) {
    return logs.get(logId);
  }

  void loadLogs(List<ChangeLog> loaded) {
    loaded.forEach(log -> logs.put(log.id(), log));
  }

  void createSink(Relation.View view, Sink sink, LongSupplier newId) {
    if (logs.values().stream()
        .anyMatch(log -> log.sink() != null && log.sink().name().equals(sink.name()))) {
      throw new TermflowException(
          SqlState.DUPLICATE_OBJECT, "sink \"" + sink.name() + "\" already exists");
    }
    long id = newId.getAsLong();
    logs.put(id, new ChangeLog(id, view.getFirstViewId(), sink, 0));
  }

  void retainChanges(Relation.View view, long retentionMillis, LongSupplier newId) {
    long id =
        streamLogs(view)
            .filter(log -> log.sink() == null)
            .mapToLong(ChangeLog::id)
            .findFirst()
            .orElseGet(newId);
    logs.put(id, new ChangeLog(id, view.getFirstViewId(), null, retentionMillis));
  }

  void checkExists(long logId) {
    if (!logs.containsKey(logId)) {
      throw new TermflowException(
          SqlState.STALE_CATALOG, "a concurrent statement has dropped change log " + logId);
    }
  }

  void dropLogs(List<Long> logIds) {
    logIds.forEach(this::checkExists);
    logIds.forEach(logs::remove);
  }

  void dropLogsOf(Relation.View view) {
    logs.values().removeIf(log -> log.firstViewId() == view.getFirstViewId());
  }

  void checkHasNoSink(Relation.View view) {
    List<Sink> sinks = listSinks(view);
    if (!sinks.isEmpty()) {
      throw new TermflowException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop \""
              + view.name()
              + "\" because sink \""
              + sinks.getFirst().name()
              + "\" depends on it; use CASCADE to drop the sink too");
    }
  }

  /** Fails unless the sinks of {@code view} find their columns in {@code successor}. */
  void checkColumns(Relation.View view, Relation successor) {
    for (Sink sink : listSinks(view)) {
      for (Relation.ColumnDefinition column : sink.columns()) {
        int position = successor.findPosition(column.name());
        if (position < 0
            || !hasSameValues(column.type(), successor.columns().get(position).type())) {
          throw new TermflowException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "\""
                  + view.name()
                  + "\" must keep its column \""
                  + column.name()
                  + "\" of type "
                  + column.type()
                  + ", because sink \""
                  + sink.name()
                  + "\" depends on it; drop the sink first");
        }
      }
    }
  }

  /** Only the precision and scale of a numeric change how its values are stored and sent. */
  private static boolean hasSameValues(DataType type, DataType other) {
    return type.kind() == TypeKind.NUMERIC ? type.equals(other) : type.kind() == other.kind();
  }

  private List<Sink> listSinks(Relation.View view) {
    return streamLogs(view).map(ChangeLog::sink).filter(Objects::nonNull).toList();
  }

  private Stream<ChangeLog> streamLogs(Relation.View view) {
    return logs.values().stream().filter(log -> log.firstViewId() == view.getFirstViewId());
  }
}
