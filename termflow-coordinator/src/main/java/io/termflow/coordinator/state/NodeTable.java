package io.termflow.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.schema.Added;
import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.EntryPosition;
import io.termflow.protocol.model.LogGroups;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.WorkerEndpoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated nodes and their incarnations. A method that throws has changed nothing. */
public final class NodeTable {
  private static final int MAX_FORMER_STORAGE_COUNT = 4096;

  /** Without {@code logLayout}, the two lists describe the log. */
  record Image(
      List<NodeRecord> nodes,
      List<Address> logServers,
      long logStorageId,
      long logEntryCount,
      @Added List<EarlierGroupCount> earlierGroupCounts,
      @Added LogLayout.@Nullable Image logLayout,
      @Added List<Long> formerStorageIds,
      @Added long logAdmissionId) {}

  /** The log had {@code groupCount} groups until after table {@code lastTableId} was created. */
  record EarlierGroupCount(long lastTableId, int groupCount) {}

  private final Map<String, NodeRecord> nodes = new LinkedHashMap<>();
  private final LogLayout logLayout = new LogLayout();
  private final List<EarlierGroupCount> earlierGroupCounts = new ArrayList<>();
  private final LinkedHashSet<Long> formerStorageIds = new LinkedHashSet<>();
  private long logStorageId;
  private long logEntryCount;
  private long logAdmissionId;

  /** In the order of their first registration. */
  public Collection<NodeRecord> getNodes() {
    return Collections.unmodifiableCollection(nodes.values());
  }

  public List<NodeRecord> listWorkers() {
    return nodes.values().stream().filter(NodeRecord::isWorker).toList();
  }

  /** Returns the memory of the smallest live coordinator, or the maximum before any registers. */
  public long getMinCoordinatorMemoryBytes() {
    return nodes.values().stream()
        .filter(node -> node.info().role() == Role.COORDINATOR && node.isAlive())
        .mapToLong(node -> node.info().memoryBytes())
        .reduce(Long.MAX_VALUE, Math::min);
  }

  public @Nullable NodeRecord findNode(String nodeId) {
    return nodes.get(nodeId);
  }

  public NodeRecord getNode(String nodeId) {
    return requireNonNull(nodes.get(nodeId), nodeId);
  }

  /** Returns whether a node with another id has taken over the address of the dead {@code node}. */
  public boolean isReplaced(NodeRecord node) {
    return !node.isAlive()
        && nodes.values().stream()
            .anyMatch(
                other ->
                    other.info().address().equals(node.info().address())
                        && (other.isAlive() || other.storageIndex() > node.storageIndex()));
  }

  public boolean isAlive(Member member) {
    NodeRecord node = nodes.get(member.nodeId());
    return node != null && node.isAlive() && node.incarnation() == member.incarnation();
  }

  /**
   * Returns whether the node still has the data directory that it had at the log index {@code
   * index}.
   */
  public boolean hasKeptStorage(String nodeId, long index) {
    NodeRecord node = nodes.get(nodeId);
    return node != null && node.storageIndex() <= index;
  }

  /** Returns whether the data directory of {@code node} has registered before. */
  public boolean isKnownStorage(NodeInfo node) {
    NodeRecord previous = nodes.get(node.nodeId());
    return (previous != null && previous.info().storageId() == node.storageId())
        || formerStorageIds.contains(node.storageId());
  }

  /** Returns whether all holders of a chunk have lost their disks since {@code holderIndex}. */
  public boolean isLost(CommittedEpoch epoch, long holderIndex) {
    return epoch.checkpoints().stream()
        .flatMap(checkpoint -> checkpoint.ranges().stream())
        .anyMatch(
            range ->
                range.holders().stream().noneMatch(nodeId -> hasKeptStorage(nodeId, holderIndex)));
  }

  /** Identifies the last process of a single log server that was admitted; 0 before the first. */
  public long getLogAdmissionId() {
    return logAdmissionId;
  }

  public long getLogEntryCount() {
    return logEntryCount;
  }

  public LogLayout getLogLayout() {
    return logLayout;
  }

  /**
   * Returns the change that records that the log of {@code server} has reached {@code position}, or
   * null if none is needed. A single server's index is its entry count.
   */
  public @Nullable Change planRecord(Address server, EntryPosition position, long historyId) {
    if (logLayout.isSingleServer(server)) {
      return position.index() > logEntryCount
          ? new Change.RecordLogProgress(position.index())
          : null;
    }
    Integer group = logLayout.findGroup(server);
    return group != null && logLayout.isNewPosition(group, position, historyId)
        ? new Change.RecordGroupPosition(group, position, historyId)
        : null;
  }

  /** Adds the epoch's owners and holders that are alive to {@code endpoints}, by node id. */
  public void collectLiveEndpoints(CommittedEpoch epoch, Map<String, WorkerEndpoint> endpoints) {
    collectLiveEndpoints(epoch.owners(), endpoints);
    for (Checkpoint checkpoint : epoch.checkpoints()) {
      checkpoint.ranges().forEach(range -> collectLiveEndpoints(range.holders(), endpoints));
    }
  }

  public void collectLiveEndpoints(List<String> nodeIds, Map<String, WorkerEndpoint> endpoints) {
    for (String nodeId : nodeIds) {
      NodeRecord node = nodes.get(nodeId);
      if (node != null && node.isAlive() && !endpoints.containsKey(nodeId)) {
        endpoints.put(nodeId, node.toEndpoint());
      }
    }
  }

  void registerNode(Change.RegisterNode change, long index, RelationCatalog catalog) {
    NodeInfo info = change.node();
    NodeRecord previous = nodes.get(info.nodeId());
    if (previous != null && previous.info().role() != info.role()) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "node id \""
              + info.nodeId()
              + "\" already belongs to a node with role "
              + previous.info().role());
    }
    if (info.role() == Role.LOG) {
      if (logLayout.isSingleServer(info.address())) {
        checkLogStorage(info, catalog);
      }
      if (!change.isJoining() && !logLayout.isManaged()) {
        registerLogServer(change, catalog);
      }
    }
    if (previous != null && previous.info().storageId() != info.storageId()) {
      formerStorageIds.addLast(previous.info().storageId());
      if (formerStorageIds.size() > MAX_FORMER_STORAGE_COUNT) {
        formerStorageIds.removeFirst();
      }
    }
    if (previous == null) {
      nodes.put(info.nodeId(), new NodeRecord(info, 1, true, false, index));
    } else if (!previous.isAlive() || previous.info().processNonce() != info.processNonce()) {
      long storageIndex =
          previous.info().storageId() == info.storageId() ? previous.storageIndex() : index;
      nodes.put(
          info.nodeId(),
          new NodeRecord(
              info, previous.incarnation() + 1, true, previous.isDraining(), storageIndex));
    }
  }

  private void registerLogServer(Change.RegisterNode change, RelationCatalog catalog) {
    boolean hasTables = !catalog.listTables().isEmpty();
    NodeInfo info = change.node();
    List<Address> logServers = logLayout.listServers();
    List<Address> addresses =
        change.logServers().isEmpty() ? List.of(info.address()) : change.logServers();
    boolean haveGroupsOfThree =
        LogGroups.hasGroupsOfThree(logServers) && LogGroups.hasGroupsOfThree(addresses);
    if (haveGroupsOfThree
        && addresses.size() < logServers.size()
        && (hasTables || !earlierGroupCounts.isEmpty())) {
      // A server need not know of the groups that were added after its own.
      addresses =
          Stream.concat(addresses.stream(), logServers.stream().skip(addresses.size())).toList();
    }
    boolean isAddingGroups =
        haveGroupsOfThree
            && addresses.size() > logServers.size()
            && addresses.subList(0, logServers.size()).equals(logServers);
    boolean isReplicating =
        logServers.size() == 1
            && addresses.size() > 1
            && LogGroups.countGroups(addresses) == 1
            && addresses.containsAll(logServers);
    if (hasTables && isReplicating && !logServers.contains(info.address())) {
      throw new TermflowException(
          SqlState.CANNOT_CONNECT_NOW,
          "log server "
              + info.nodeId()
              + " waits until "
              + logServers.getFirst()
              + " is restarted with the log servers "
              + addresses);
    }
    if (hasTables
        && !isReplicating
        && !isAddingGroups
        && !logServers.isEmpty()
        && addresses.size() != logServers.size()) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "log server "
              + info.nodeId()
              + " lists the log servers "
              + addresses
              + ", but the tables are stored on "
              + logServers);
    }
    for (Address address : hasTables ? addresses : List.<Address>of()) {
      if (logServers.contains(address)
          && LogGroups.getServerGroup(logServers, address)
              != LogGroups.getServerGroup(addresses, address)) {
        throw new TermflowException(
            SqlState.CONFIG_FILE_ERROR,
            "log server "
                + info.nodeId()
                + " lists "
                + address
                + " in another group than the one whose partitions it stores; keep the order "
                + logServers);
      }
    }
    if (logServers.size() == 1) {
      checkLogStorage(info, catalog);
    }
    if (isAddingGroups) {
      earlierGroupCounts.add(
          new EarlierGroupCount(catalog.getLastRelationId(), LogGroups.countGroups(logServers)));
    }
    logLayout.setServers(addresses);
    logLayout.updateTables(catalog);
    logStorageId = info.storageId();
  }

  private void checkLogStorage(NodeInfo info, RelationCatalog catalog) {
    if (!catalog.listTables().isEmpty() && info.storageId() != logStorageId) {
      throw new TermflowException(
          SqlState.DATA_CORRUPTED,
          "the only log server, "
              + info.nodeId()
              + ", has lost the acknowledged writes of all tables: "
              + info.dataDirectory()
              + " is not its original data directory; restore that directory, or run termflow abandon-log, drop every table and start the log server again");
    }
  }

  boolean recordLogProgress(long entryCount) {
    logEntryCount = Math.max(logEntryCount, entryCount);
    return true;
  }

  boolean admitLog(Change.AdmitLog change, boolean hasTables) {
    if (hasTables && change.entryCount() < logEntryCount) {
      throw new TermflowException(
          SqlState.DATA_CORRUPTED,
          "the only log server, "
              + change.nodeId()
              + ", has lost acknowledged writes: its data directory is an older copy, with "
              + change.entryCount()
              + " of at least "
              + logEntryCount
              + " entries; restore the current directory, or run termflow abandon-log, drop every table and start the log server again");
    }
    logEntryCount = change.entryCount();
    logAdmissionId = change.admissionId();
    return true;
  }

  boolean declareDead(Member member) {
    if (!isAlive(member)) {
      return false;
    }
    NodeRecord node = getNode(member.nodeId());
    nodes.put(
        member.nodeId(),
        new NodeRecord(
            node.info(), node.incarnation(), false, node.isDraining(), node.storageIndex()));
    return true;
  }

  void setDraining(String target, boolean isDraining) {
    List<NodeRecord> workers =
        listWorkers().stream().filter(node -> node.isNamedBy(target)).toList();
    if (workers.isEmpty()) {
      throw new TermflowException(
          SqlState.UNDEFINED_OBJECT, "no worker has the node id or host id \"" + target + "\"");
    }
    for (NodeRecord node : workers) {
      nodes.put(
          node.getNodeId(),
          new NodeRecord(
              node.info(), node.incarnation(), node.isAlive(), isDraining, node.storageIndex()));
    }
  }

  Image createImage() {
    return new Image(
        List.copyOf(nodes.values()),
        logLayout.listServers(),
        logStorageId,
        logEntryCount,
        List.copyOf(earlierGroupCounts),
        logLayout.createImage(),
        List.copyOf(formerStorageIds),
        logAdmissionId);
  }

  void loadImage(Image image, RelationCatalog catalog) {
    image.nodes().forEach(node -> nodes.put(node.getNodeId(), node));
    earlierGroupCounts.addAll(image.earlierGroupCounts());
    if (image.logLayout() != null) {
      logLayout.loadImage(image.logLayout());
    } else if (!image.logServers().isEmpty()) {
      logLayout.setServers(image.logServers());
      for (Relation.Table table : catalog.listLogTables()) {
        int groupCount =
            image.earlierGroupCounts().stream()
                .filter(earlier -> table.id() <= earlier.lastTableId())
                .mapToInt(EarlierGroupCount::groupCount)
                .findFirst()
                .orElse(LogGroups.countGroups(image.logServers()));
        logLayout.assignPartitions(table, IntStream.range(0, groupCount).boxed().toList());
      }
    }
    formerStorageIds.addAll(image.formerStorageIds());
    logStorageId = image.logStorageId();
    logEntryCount = image.logEntryCount();
    logAdmissionId = image.logAdmissionId();
  }
}
