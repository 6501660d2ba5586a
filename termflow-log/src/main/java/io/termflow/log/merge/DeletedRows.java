package io.termflow.log.merge;

import io.termflow.core.batch.Value;
import io.termflow.log.merge.MergeState.Address;
import io.termflow.log.merge.MergeState.Kind;
import io.termflow.log.merge.StateEntry.Deletion;
import io.termflow.log.merge.StateEntry.Marker;
import io.termflow.log.merge.StateEntry.Origin;
import io.termflow.log.merge.StateEntry.RowVersion;
import io.termflow.protocol.model.MergeContext;
import io.termflow.protocol.model.SourcePosition;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Remembers deletions for the events that can still need them. A change of the source's key is a
 * deletion and a creation at one WAL offset, and the creation omits the large values. With one
 * partition the two are adjacent, so only the latest deletion is kept. With several, either can
 * arrive first: the deleted row is kept for a week, and an early creation waits in the state.
 */
final class DeletedRows {
  static final long RETENTION_MILLIS = Duration.ofDays(7).toMillis();

  private final MergeState state;
  private final VersionStore versions;
  private final MergeContext context;

  DeletedRows(MergeState state, VersionStore versions, MergeContext context) {
    this.state = state;
    this.versions = versions;
    this.context = context;
  }

  /** Returns whether the two events of a key change at {@code position} can be far apart. */
  boolean isKeptByOffset(SourcePosition position) {
    return context.partitionCount() > 1 && position.log() == SourcePosition.Log.WAL;
  }

  /** {@code row} is null if the table did not have its values. */
  void addRow(Origin origin, @Nullable RowVersion row) {
    SourcePosition position = origin.position();
    boolean isByOffset = isKeptByOffset(position);
    Address address =
        isByOffset
            ? Kind.DELETED_ROW.createAddress(position.offset())
            : Kind.LATEST_DELETION.createAddress(origin.partition());
    Deletion earlier = state.findEntry(address, Deletion.class);
    if (earlier != null
        && earlier.row() != null
        && SourceOrder.hasSequence(position)
        && SourceOrder.isSameRecord(earlier.origin().position(), position)) {
      // The deletion is applied again, and only its first application found the right row.
      return;
    }
    var deletion = new Deletion(origin, row, context.nowMillis());
    if (!isByOffset) {
      state.putEntry(address, Deletion.class, deletion);
      return;
    }
    putExpiringEntry(address, deletion);
    Address waiting = Kind.WAITING_KEYS.createAddress(position.offset());
    List<List<Value>> keys = versions.listKeys(waiting);
    state.removeEntry(waiting);
    for (List<Value> key : keys) {
      for (RowVersion version : versions.listVersions(key)) {
        if (!version.isComplete() && version.awaitedOffset() == position.offset()) {
          RowVersion filled = fillValues(version);
          versions.replaceVersion(filled);
          updateWaitingKeys(filled, true);
        }
      }
    }
  }

  /** Returns the deletion of the key change whose creation is at {@code origin}, or null. */
  @Nullable Deletion findDeletion(Origin origin, boolean followsDeletion) {
    SourcePosition position = origin.position();
    Deletion deletion = isKeptByOffset(position) ? findDeletionAt(position.offset()) : null;
    if (deletion == null && followsDeletion) {
      deletion =
          state.findEntry(Kind.LATEST_DELETION.createAddress(origin.partition()), Deletion.class);
    }
    return deletion != null
            && deletion.origin().position().offset() == position.offset()
            && deletion.origin().position().timeMicros() == position.timeMicros()
        ? deletion
        : null;
  }

  @Nullable Deletion findDeletionAt(long walOffset) {
    return state.findEntry(Kind.DELETED_ROW.createAddress(walOffset), Deletion.class);
  }

  /** Returns {@code version} with the values of the deleted rows that have arrived. */
  RowVersion fillValues(RowVersion version) {
    RowVersion filled = version;
    while (!filled.isComplete()
        && findDeletionAt(filled.awaitedOffset()) instanceof Deletion deletion
        && deletion.row() instanceof RowVersion source
        && isOfSameHistory(deletion, filled)
        && (source.isComplete() || source.awaitedOffset() < filled.awaitedOffset())) {
      filled = copyValues(filled, source);
    }
    return filled;
  }

  /** A replaced source can reuse an offset, but not with the same commit time. */
  private static boolean isOfSameHistory(Deletion deletion, RowVersion version) {
    return deletion.origin().position().timeMicros() == version.awaitedTimeMicros();
  }

  /** Fills the missing columns of {@code target}, except those that {@code source} awaits too. */
  RowVersion copyValues(RowVersion target, RowVersion source) {
    List<Value> values = new ArrayList<>(VersionStore.getValues(target));
    List<Value> sourceValues = versions.extendValues(VersionStore.getValues(source));
    target.missingColumns().forEach(column -> values.set(column, sourceValues.get(column)));
    List<Integer> missingColumns =
        target.missingColumns().stream().filter(source.missingColumns()::contains).toList();
    return new RowVersion(
        target.recordKey(),
        target.origin(),
        values,
        missingColumns,
        missingColumns.isEmpty() ? 0 : source.awaitedOffset(),
        missingColumns.isEmpty() ? 0 : source.awaitedTimeMicros(),
        target.hasCopiedValues());
  }

  /** Stores {@code version}, to be completed later if necessary. See {@link VersionStore}. */
  boolean addVersion(RowVersion version) {
    updateWaitingKeys(version, true);
    return versions.addVersion(version);
  }

  void removeVersion(RowVersion version) {
    updateWaitingKeys(version, false);
    versions.removeVersion(version);
  }

  private void updateWaitingKeys(RowVersion version, boolean isWaiting) {
    if (!version.isComplete()) {
      versions.updateKeys(
          Kind.WAITING_KEYS.createAddress(version.awaitedOffset()),
          versions.extractKey(VersionStore.getValues(version)),
          isWaiting);
    }
  }

  /** After partitions were added, an earlier event of a deleted key can be in another partition. */
  void addKey(byte[] recordKey, List<Value> key, Origin origin) {
    putExpiringEntry(
        createKeyAddress(recordKey, key), new Deletion(origin, null, context.nowMillis()));
  }

  @Nullable Origin findDeletedKey(byte[] recordKey, List<Value> key) {
    Deletion deletion = state.findEntry(createKeyAddress(recordKey, key), Deletion.class);
    return deletion == null ? null : deletion.origin();
  }

  /** Removes expired deletions until {@code isFull}. */
  void removeExpired(BooleanSupplier isFull) {
    Address prefix = Kind.EXPIRY.createAddress();
    Address expiry = prefix;
    while (!isFull.getAsBoolean()) {
      expiry = state.findNextAddress(prefix, expiry);
      if (expiry == null) {
        return;
      }
      byte[] name = expiry.name().getBytes();
      if (ByteBuffer.wrap(name).getLong(1) > context.nowMillis() - RETENTION_MILLIS) {
        return;
      }
      state.removeEntry(
          new Address(
              Value.of(Arrays.copyOfRange(name, 1 + Long.BYTES, name.length)), expiry.key()));
      state.removeEntry(expiry);
    }
  }

  private static Address createKeyAddress(byte[] recordKey, List<Value> key) {
    return recordKey.length == 0
        ? Kind.DELETED_KEY.createAddress(key)
        : Kind.DELETED_KEY.createAddress().appendName(recordKey);
  }

  void putExpiringEntry(Address address, Deletion deletion) {
    if (state.findEntry(address, Deletion.class) instanceof Deletion replaced) {
      state.removeEntry(createExpiryAddress(address, replaced));
    }
    state.putEntry(address, Deletion.class, deletion);
    state.putEntry(createExpiryAddress(address, deletion), Marker.class, new Marker());
  }

  private static Address createExpiryAddress(Address address, Deletion deletion) {
    Address time = Kind.EXPIRY.createAddress(deletion.storedMillis());
    return new Address(time.appendName(address.name().getBytes()).name(), address.key());
  }
}
