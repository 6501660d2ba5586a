package io.termflow.frontend.cluster;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.WriteDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Detects the retry of a write whose table has since been renamed, and whose name now belongs to
 * another table. A digest covers the statement's text, which names the table, so an equal id and
 * digest in a renamed table are those of a write under its former name. The log fences such writes
 * before it reports the ids, so one request for each rename is enough. It is thread-safe.
 */
public final class RenamedTableWrites {
  private record Rename(long tableId, long renameCount) {}

  private record Snapshot(
      long catalogVersion,
      Map<Rename, List<ProducerPosition>> writesByRename,
      Map<String, List<ProducerPosition>> writesByProducer) {}

  private final ClusterGateway cluster;
  private volatile Snapshot snapshot = new Snapshot(Long.MIN_VALUE, Map.of(), Map.of());

  public RenamedTableWrites(ClusterGateway cluster) {
    this.cluster = cluster;
  }

  /** Throws if a renamed table has this write, and {@code target} does not. */
  public void checkWrite(CatalogVersion catalog, Relation.Table target, WriteId id) {
    WriteDigest digest = id.digest();
    for (ProducerPosition stored :
        loadSnapshot(catalog).writesByProducer().getOrDefault(id.producer(), List.of())) {
      if (stored.tableId() != target.id()
          && stored.sequence() == id.sequence()
          && digest != null
          && stored.digest() instanceof WriteDigest original
          && digest.isRepeatOf(original)
          && catalog.findRelation(stored.tableId()) instanceof Relation renamed
          && cluster.getSequences(target).getOrDefault(id.producer(), -1L) < id.sequence()) {
        throw new TermflowException(
            SqlState.INVALID_PARAMETER_VALUE,
            "this write with write_id \""
                + id.formatValue()
                + "\" was already applied to table \""
                + renamed.name()
                + "\", before that was renamed; to write it to the present table \""
                + target.name()
                + "\" too, use a higher sequence");
      }
    }
  }

  private Snapshot loadSnapshot(CatalogVersion catalog) {
    Snapshot previous = snapshot;
    if (previous.catalogVersion() >= catalog.getVersion()) {
      return previous;
    }
    Map<Rename, List<ProducerPosition>> writesByRename = new HashMap<>();
    Map<String, List<ProducerPosition>> writesByProducer = new HashMap<>();
    for (Relation relation : catalog.getRelations()) {
      if (relation instanceof Relation.Table table
          && table.renameCount() > 0
          && table.kafka() == null) {
        var rename = new Rename(table.id(), table.renameCount());
        List<ProducerPosition> writes = previous.writesByRename().get(rename);
        if (writes == null) {
          writes = readWrites(table);
        }
        writesByRename.put(rename, writes);
        writes.forEach(
            write ->
                writesByProducer
                    .computeIfAbsent(write.producer(), _ -> new ArrayList<>())
                    .add(write));
      }
    }
    Snapshot loaded = new Snapshot(catalog.getVersion(), writesByRename, writesByProducer);
    snapshot = loaded;
    return loaded;
  }

  /** Omits the outcomes, which can be large. */
  private List<ProducerPosition> readWrites(Relation.Table table) {
    return cluster.getPositions(List.of(table), new Cancellation()).producers().stream()
        .map(
            write ->
                new ProducerPosition(
                    table.id(),
                    write.producer(),
                    write.sequence(),
                    0,
                    List.of(),
                    null,
                    write.digest()))
        .toList();
  }
}
