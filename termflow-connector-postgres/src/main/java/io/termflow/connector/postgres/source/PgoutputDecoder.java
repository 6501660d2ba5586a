package io.termflow.connector.postgres.source;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.formats.InputLimits;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns the messages of pgoutput's protocol version 1 into the changes of the source's tables. */
final class PgoutputDecoder {
  /** What a buffered row and each of its values cost beside their text. */
  private static final int ROW_OVERHEAD_BYTES = 128;

  private static final int VALUE_OVERHEAD_BYTES = 24;

  /** {@code position} is the one after {@code changes}. */
  record TableBatch(long tableId, TableChanges changes, TablePosition position) {}

  private static final class Target {
    final Relation.Table table;
    final TablePosition start;
    int @Nullable [] columnPositions;
    @Nullable TableChanges changes;

    /** The transaction of the latest change, and the number of the table's changes in it. */
    CommitRecord transaction = new CommitRecord(0, 0);

    long changeCount;

    Target(Relation.Table table, TablePosition start) {
      this.table = table;
      this.start = start;
    }
  }

  private final Map<Long, List<Target>> targetsByOid = new HashMap<>();
  private final Map<Long, RelationMessage> relations = new HashMap<>();
  private final Map<Long, String> tableStops;
  private final Set<Long> outdatedTableIds;
  private final HistoryCheck history;
  private final long storedLsn;
  private final List<Target> changedTargets = new ArrayList<>();

  /** The transactions of the buffered changes. */
  private final List<Integer> xids = new ArrayList<>();

  /** The open transaction, or else the last one. */
  private CommitRecord transaction;

  private int xid;
  private boolean isInTransaction;
  private int bufferedChangeCount;
  private long streamLsn;
  private long bufferedBytes;

  /**
   * Only verifies the transactions from {@code slotLsn} to {@code stored}. Adds the tables whose
   * changes cannot be followed to {@code tableStops}, or to {@code outdatedTableIds} if a new
   * snapshot is enough.
   */
  PgoutputDecoder(
      long slotLsn, SlotPosition stored, Map<Long, String> tableStops, Set<Long> outdatedTableIds) {
    streamLsn = slotLsn;
    storedLsn = stored.lsn();
    transaction = stored.getLastCommit();
    history = new HistoryCheck(slotLsn, stored);
    this.outdatedTableIds = outdatedTableIds;
    this.tableStops = tableStops;
  }

  void addTable(Relation.Table table, TablePosition start) {
    if (start.nextChange() != TablePosition.SNAPSHOT) {
      history.expectCommit(new CommitRecord(start.commitLsn(), start.timeMicros()));
    }
    targetsByOid
        .computeIfAbsent(start.schema().oid(), _ -> new ArrayList<>())
        .add(new Target(table, start));
  }

  boolean isInTransaction() {
    return isInTransaction;
  }

  /** Returns the open transaction, or else the last one. */
  CommitRecord getTransaction() {
    return transaction;
  }

  List<Integer> listXids() {
    return List.copyOf(xids);
  }

  int getBufferedChangeCount() {
    return bufferedChangeCount;
  }

  /** Returns the position before which every transaction is decoded. */
  long getStreamLsn() {
    return streamLsn;
  }

  /** The server has sent all transactions before {@code lsn}, unless one is open. */
  void advanceStream(long lsn) {
    if (!isInTransaction && lsn > streamLsn) {
      history.checkPosition(lsn);
      streamLsn = lsn;
    }
  }

  long getBufferedBytes() {
    return bufferedBytes;
  }

  List<TableBatch> listChanges() {
    return changedTargets.stream()
        .map(
            target ->
                new TableBatch(
                    target.table.id(),
                    requireNonNull(target.changes),
                    target.start.withChange(target.transaction, target.changeCount)))
        .toList();
  }

  void clearChanges() {
    changedTargets.forEach(target -> target.changes = null);
    changedTargets.clear();
    xids.clear();
    bufferedBytes = 0;
    bufferedChangeCount = 0;
  }

  void decodeMessage(ByteBuffer message) {
    byte type = message.get();
    switch (type) {
      case 'B' -> {
        transaction = new CommitRecord(message.getLong(), message.getLong());
        xid = message.getInt();
        isInTransaction = true;
        history.checkCommit(transaction);
      }
      case 'C' -> {
        isInTransaction = false;
        // The end of the commit record follows the flags and its start.
        advanceStream(message.getLong(message.position() + 1 + Long.BYTES));
      }
      case 'R' -> {
        RelationMessage relation = RelationMessage.decodeMessage(message);
        relations.put(relation.oid(), relation);
        listTargets(relation.oid()).forEach(target -> target.columnPositions = null);
      }
      case 'I', 'U', 'D' -> decodeChange(type, Integer.toUnsignedLong(message.getInt()), message);
      case 'T' -> {
        int tableCount = message.getInt();
        message.get();
        for (int index = 0; index < tableCount; index++) {
          decodeChange(type, Integer.toUnsignedLong(message.getInt()), message);
        }
      }
      // The names of types and of replication origins.
      case 'Y', 'O' -> {}
      default ->
          throw new TermflowException(
              SqlState.PROTOCOL_VIOLATION, "unexpected pgoutput message of type " + type);
    }
  }

  private List<Target> listTargets(long oid) {
    return targetsByOid.getOrDefault(oid, List.of());
  }

  private void decodeChange(byte type, long oid, ByteBuffer body) {
    if (transaction.lsn() < storedLsn) {
      return;
    }
    for (Target target : listTargets(oid)) {
      if (xids.isEmpty() || xids.getLast() != xid) {
        xids.add(xid);
      }
      long changeIndex = target.transaction.lsn() == transaction.lsn() ? target.changeCount : 0;
      target.transaction = transaction;
      target.changeCount = changeIndex + 1;
      if (target.start.containsChange(transaction.lsn(), changeIndex)
          || tableStops.containsKey(target.table.id())
          || outdatedTableIds.contains(target.table.id())) {
        continue;
      }
      try {
        applyChange(type, target, body.duplicate());
      } catch (TableStoppedException stop) {
        tableStops.putIfAbsent(target.table.id(), stop.getMessage());
      }
    }
  }

  private void applyChange(byte type, Target target, ByteBuffer body) {
    if (type != 'T' && target.columnPositions == null && !tryMapColumns(target)) {
      outdatedTableIds.add(target.table.id());
      return;
    }
    bufferedChangeCount++;
    if (target.changes == null) {
      target.changes = new TableChanges(target.table);
      changedTargets.add(target);
    }
    TableChanges changes = target.changes;
    if (type == 'T') {
      bufferedBytes += ROW_OVERHEAD_BYTES;
      changes.truncateTable(target.start.withChange(transaction, target.changeCount - 1));
      return;
    }
    byte tupleKind = body.get();
    byte[] @Nullable [] row = decodeTuple(target, body);
    if (ColumnMapping.isRowId(target.table, row.length - 1)) {
      if (type != 'I') {
        throw new TableStoppedException(
            target.start.schema().name() + " has no key, and a row was updated or deleted");
      }
      row[row.length - 1] =
          (transaction.lsn() + ":" + target.changeCount).getBytes(StandardCharsets.UTF_8);
    }
    if (type == 'D') {
      changes.deleteRow(row);
    } else if (tupleKind == 'N') {
      changes.storeRow(row);
    } else {
      body.get();
      byte[] @Nullable [] newRow = decodeTuple(target, body);
      for (int column = 0; column < newRow.length; column++) {
        // An old tuple of kind O has every value, and one of kind K only the key.
        if (newRow[column] == TableChanges.UNCHANGED
            && (tupleKind == 'O' || target.table.primaryKey().contains(column))) {
          newRow[column] = row[column];
        }
      }
      changes.replaceRow(row, newRow);
    }
  }

  private boolean tryMapColumns(Target target) {
    ExternalSchema schema = target.start.schema();
    RelationMessage relation = requireNonNull(relations.get(schema.oid()));
    target.columnPositions = relation.mapColumns(target.table, schema);
    return relation.hasPositionsOf(schema);
  }

  private byte[] @Nullable [] decodeTuple(Target target, ByteBuffer body) {
    int[] columnPositions = requireNonNull(target.columnPositions);
    byte[] @Nullable [] row = new byte[target.table.columns().size()][];
    bufferedBytes += ROW_OVERHEAD_BYTES + (long) VALUE_OVERHEAD_BYTES * row.length;
    int columnCount = body.getShort();
    for (int column = 0; column < columnCount; column++) {
      int position = columnPositions[column];
      byte kind = body.get();
      int length = kind == 't' ? body.getInt() : 0;
      if (position < 0) {
        body.position(body.position() + length);
      } else if (kind == 'u') {
        row[position] = TableChanges.UNCHANGED;
      } else if (kind == 't') {
        if (length > InputLimits.MAX_COPY_ROW_BYTES) {
          throw new TableStoppedException(
              "column \"%s\" has a value of %d bytes, and the limit is %d"
                  .formatted(
                      target.table.columns().get(position).name(),
                      length,
                      InputLimits.MAX_COPY_ROW_BYTES));
        }
        row[position] = new byte[length];
        body.get(row[position]);
        bufferedBytes += length;
      }
    }
    return row;
  }
}
