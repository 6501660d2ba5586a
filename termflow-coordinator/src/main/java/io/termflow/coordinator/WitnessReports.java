package io.termflow.coordinator;

import io.termflow.protocol.message.MembershipMessage.WitnessReport;
import io.termflow.protocol.model.EntryPosition;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.Connection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The coordinators' entries that other nodes report in their search for the leader. The getters may
 * be called on any thread.
 */
final class WitnessReports {
  /**
   * By node id. Only log servers store every acknowledged position. Any other node that is ahead of
   * the coordinators is refused when it registers.
   */
  private final Map<String, EntryPosition> logServerEntries = new HashMap<>();

  private final Map<Connection, EntryPosition> connectedEntries = new HashMap<>();
  private final Set<String> survivingLogServerIds = ConcurrentHashMap.newKeySet();
  private volatile @Nullable EntryPosition latestEntry;
  private volatile boolean canStartEmpty = true;

  /** Returns the latest entry that a log server has reported, or null without a report. */
  @Nullable EntryPosition getLatestEntry() {
    return latestEntry;
  }

  /** Returns whether a log server has reported that had a session with an earlier leader. */
  boolean hasSurvivingLogServer() {
    return !survivingLogServerIds.isEmpty();
  }

  /** Returns false while most connected log servers and workers have seen an entry. */
  boolean canStartEmpty() {
    return canStartEmpty;
  }

  /**
   * Replaces the node's previous report, because its directory may have been emptied. Returns
   * whether the entry of a log server has changed.
   */
  boolean addReport(Connection connection, WitnessReport report) {
    if (!report.entry().equals(connectedEntries.put(connection, report.entry()))) {
      countEmptyNodes();
    }
    if (report.role() != Role.LOG) {
      return false;
    }
    boolean hasChanged =
        !report.entry().equals(logServerEntries.put(report.nodeId(), report.entry()));
    latestEntry =
        logServerEntries.values().stream().reduce(EntryPosition.NONE, EntryPosition::selectLater);
    if (report.isNewProcess()) {
      survivingLogServerIds.remove(report.nodeId());
    } else {
      survivingLogServerIds.add(report.nodeId());
    }
    return hasChanged;
  }

  void handleClose(Connection connection) {
    if (connectedEntries.remove(connection) != null) {
      countEmptyNodes();
    }
  }

  private void countEmptyNodes() {
    long emptyCount = connectedEntries.values().stream().filter(EntryPosition.NONE::equals).count();
    canStartEmpty = 2 * emptyCount >= connectedEntries.size();
  }
}
