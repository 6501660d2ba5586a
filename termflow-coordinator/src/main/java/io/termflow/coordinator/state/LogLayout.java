package io.termflow.coordinator.state;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.schema.Added;
import io.termflow.core.schema.Since;
import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.message.MembershipMessage.LogAssignment;
import io.termflow.protocol.message.MembershipMessage.LogServers;
import io.termflow.protocol.message.MembershipMessage.TableGroups;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.EntryPosition;
import io.termflow.protocol.model.LogGroups;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The replicated log groups, and the group of every partition. */
public final class LogLayout {
  /** {@code generation} counts the partition's moves. */
  public record Assignment(int group, int generation) {}

  /**
   * {@code partitions} continues after the table's own with {@code initialGroupCount} more, for the
   * errors of a Kafka input.
   */
  public record TableLayout(int initialGroupCount, List<Assignment> partitions) {
    public int getRowPartitionCount() {
      return partitions.size() - initialGroupCount;
    }
  }

  record Image(
      long version,
      boolean isManaged,
      boolean isBalancing,
      List<List<Address>> groups,
      List<Integer> drainingGroups,
      Map<Long, TableLayout> tables,
      List<PartitionMove> moves,
      @Added Map<Integer, EntryPosition> positions,
      @Added @Since(2) Map<Integer, Long> historyIds) {}

  /** By group id. A removed group has no servers. */
  private final List<List<Address>> groups = new ArrayList<>();

  private final Set<Integer> drainingGroups = new TreeSet<>();
  private final Map<Long, TableLayout> tables = new TreeMap<>();
  private final List<PartitionMove> moves = new ArrayList<>();

  /** By group id: an entry that every later leader of the group must have. */
  private final Map<Integer, EntryPosition> positions = new TreeMap<>();

  /** By group id: the history that the entry in {@link #positions} belongs to, unless it is 0. */
  private final Map<Integer, Long> historyIds = new TreeMap<>();

  private long version;
  private boolean isManaged;
  private boolean isBalancing;

  /** Returns whether a command has changed the groups, so that --log-servers no longer does. */
  public boolean isManaged() {
    return isManaged;
  }

  public boolean isBalancing() {
    return isBalancing;
  }

  public List<Address> listServers() {
    return groups.stream().flatMap(List::stream).toList();
  }

  public List<Address> getMembers(int group) {
    return groups.get(group);
  }

  public @Nullable Integer findGroup(Address server) {
    for (int group = 0; group < groups.size(); group++) {
      if (groups.get(group).contains(server)) {
        return group;
      }
    }
    return null;
  }

  /** Returns whether {@code server} stores partitions without a replica. */
  public boolean isSingleServer(Address server) {
    return groups.contains(List.of(server));
  }

  /** Returns the groups that receive partitions. */
  public List<Integer> listActiveGroups() {
    return IntStream.range(0, groups.size())
        .filter(group -> !groups.get(group).isEmpty() && !drainingGroups.contains(group))
        .boxed()
        .toList();
  }

  public boolean isDraining(int group) {
    return drainingGroups.contains(group);
  }

  /** Returns false while a move is in progress, or may be needed. */
  public boolean isSettled() {
    return !isBalancing && drainingGroups.isEmpty() && moves.isEmpty();
  }

  public Map<Long, TableLayout> getTables() {
    return Collections.unmodifiableMap(tables);
  }

  /** Returns the moves whose source may be sealed, which therefore have to finish. */
  public List<PartitionMove> listMoves() {
    return List.copyOf(moves);
  }

  /** Returns whether clients are still directed to the source of {@code move}. */
  public boolean isAtSource(PartitionMove move) {
    TableLayout table = tables.get(move.tableId());
    return table != null
        && table
            .partitions()
            .get(move.partition())
            .equals(new Assignment(move.source(), move.generation()));
  }

  public boolean canStart(PartitionMove move) {
    return isAtSource(move)
        && listActiveGroups().contains(move.target())
        && moves.stream()
            .noneMatch(
                other ->
                    other.tableId() == move.tableId() && other.partition() == move.partition());
  }

  public long countPartitions(int group) {
    return tables.values().stream()
        .flatMap(table -> table.partitions().stream())
        .filter(assignment -> assignment.group() == group)
        .count();
  }

  /** A group that stores nothing may start again from empty directories. */
  private boolean storesPartitions(int group) {
    return moves.stream().anyMatch(move -> move.target() == group)
        || tables.values().stream()
            .flatMap(table -> table.partitions().stream())
            .anyMatch(assignment -> assignment.group() == group);
  }

  /**
   * Returns whether {@code position} differs from the record of {@code group}, and would replace
   * it.
   */
  boolean isNewPosition(int group, EntryPosition position, long historyId) {
    EntryPosition recorded = positions.getOrDefault(group, EntryPosition.NONE);
    boolean isSameHistory = historyId == historyIds.getOrDefault(group, 0L);
    if (!storesPartitions(group)) {
      return !position.equals(recorded) || !isSameHistory;
    }
    return position.isAfter(recorded) && (isSameHistory || !positions.containsKey(group));
  }

  public LogAssignment describeAssignment(Address server, boolean isRecordIndependent) {
    Integer group = findGroup(server);
    return group == null ? LogAssignment.NONE : describeAssignment(group, isRecordIndependent);
  }

  public LogAssignment describeAssignment(int group, boolean isRecordIndependent) {
    return storesPartitions(group)
        ? new LogAssignment(
            group,
            positions.getOrDefault(group, EntryPosition.NONE),
            isRecordIndependent,
            historyIds.getOrDefault(group, 0L))
        : new LogAssignment(group, EntryPosition.NONE, isRecordIndependent, 0);
  }

  public LogServers describeLog(RelationCatalog catalog) {
    Map<Long, TableGroups> tableGroups = new TreeMap<>();
    tables.forEach(
        (id, table) ->
            tableGroups.put(
                id,
                new TableGroups(
                    table.initialGroupCount(),
                    table.partitions().stream().map(Assignment::group).toList())));
    return new LogServers(version, List.copyOf(groups), tableGroups, catalog.getLastRelationId());
  }

  /** Applies the list of a log server's --log-servers. */
  void setServers(List<Address> servers) {
    if (!servers.equals(listServers())) {
      groups.clear();
      groups.addAll(LogGroups.splitServers(servers));
      version++;
    }
  }

  /** Assigns new partitions, and removes those of dropped tables. */
  void updateTables(RelationCatalog catalog) {
    List<Relation.Table> current = catalog.listLogTables();
    tables.keySet().retainAll(current.stream().map(Relation.Table::id).collect(Collectors.toSet()));
    moves.removeIf(move -> !tables.containsKey(move.tableId()));
    positions.keySet().removeIf(group -> !storesPartitions(group));
    historyIds.keySet().retainAll(positions.keySet());
    if (!groups.isEmpty()) {
      List<Integer> groupIds = listActiveGroups();
      current.forEach(table -> assignPartitions(table, groupIds));
    }
    removeDrainedGroups();
  }

  void assignPartitions(Relation.Table table, List<Integer> groupIds) {
    TableLayout layout =
        tables.getOrDefault(table.id(), new TableLayout(groupIds.size(), List.of()));
    List<Assignment> partitions = new ArrayList<>(layout.partitions());
    while (partitions.size() < table.partitionCount() + layout.initialGroupCount()) {
      partitions.add(
          new Assignment(LogGroups.selectInitialGroup(table.id(), partitions.size(), groupIds), 0));
    }
    if (!layout.partitions().isEmpty() && partitions.size() > layout.partitions().size()) {
      isBalancing = true;
      version++;
    }
    tables.put(table.id(), new TableLayout(layout.initialGroupCount(), partitions));
  }

  boolean applyChange(Change.LogChange change) {
    boolean isApplied =
        switch (change) {
          case Change.AddLogGroup addition -> addGroup(addition.servers());
          case Change.DrainLogGroup drain -> drainGroup(drain.group());
          case Change.SetLogMembers update -> setMembers(update);
          case Change.RecordGroupPosition(int group, EntryPosition position, long historyId) ->
              recordPosition(group, position, historyId);
          case Change.StartPartitionMove(PartitionMove move) -> canStart(move) && moves.add(move);
          case Change.SwitchPartitionGroup(PartitionMove move) -> switchGroup(move);
          case Change.FinishPartitionMove(PartitionMove move) -> moves.remove(move);
          case Change.FinishLogBalancing finish -> {
            isBalancing &= finish.version() != version;
            yield true;
          }
        };
    removeDrainedGroups();
    return isApplied;
  }

  public long getVersion() {
    return version;
  }

  private boolean recordPosition(int group, EntryPosition position, long historyId) {
    boolean isNew = isNewPosition(group, position, historyId);
    if (isNew) {
      positions.put(group, position);
      historyIds.compute(group, (_, _) -> historyId == 0 ? null : historyId);
    }
    return isNew;
  }

  /** For an existing group, this cancels its removal. */
  private boolean addGroup(List<Address> servers) {
    Integer existing =
        servers.stream().map(this::findGroup).filter(Objects::nonNull).findFirst().orElse(null);
    if (existing == null) {
      groups.add(servers);
    } else {
      drainingGroups.remove(existing);
    }
    isManaged = true;
    isBalancing = true;
    version++;
    return true;
  }

  private boolean drainGroup(int group) {
    if (listActiveGroups().equals(List.of(group))) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot remove log group " + group + ", because no other group can store its partitions");
    }
    isManaged = true;
    return drainingGroups.add(group);
  }

  private boolean setMembers(Change.SetLogMembers update) {
    if (!groups.get(update.group()).equals(update.expected())
        || update.servers().stream()
            .map(this::findGroup)
            .anyMatch(group -> group != null && group != update.group())) {
      return false;
    }
    groups.set(update.group(), update.servers());
    isManaged = true;
    version++;
    return true;
  }

  private boolean switchGroup(PartitionMove move) {
    if (!moves.contains(move) || !isAtSource(move)) {
      return false;
    }
    TableLayout table = Objects.requireNonNull(tables.get(move.tableId()));
    List<Assignment> partitions = new ArrayList<>(table.partitions());
    partitions.set(move.partition(), new Assignment(move.target(), move.generation() + 1));
    tables.put(move.tableId(), new TableLayout(table.initialGroupCount(), partitions));
    version++;
    return true;
  }

  private void removeDrainedGroups() {
    for (int group : List.copyOf(drainingGroups)) {
      if (countPartitions(group) == 0
          && moves.stream().noneMatch(move -> move.source() == group || move.target() == group)) {
        drainingGroups.remove(group);
        groups.set(group, List.of());
        version++;
      }
    }
  }

  Image createImage() {
    return new Image(
        version,
        isManaged,
        isBalancing,
        groups,
        List.copyOf(drainingGroups),
        tables,
        moves,
        positions,
        historyIds);
  }

  void loadImage(Image image) {
    version = image.version();
    isManaged = image.isManaged();
    isBalancing = image.isBalancing();
    groups.addAll(image.groups());
    drainingGroups.addAll(image.drainingGroups());
    tables.putAll(image.tables());
    moves.addAll(image.moves());
    positions.putAll(image.positions());
    historyIds.putAll(image.historyIds());
  }
}
