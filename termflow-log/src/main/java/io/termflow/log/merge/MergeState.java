package io.termflow.log.merge;

import io.termflow.core.batch.Value;
import io.termflow.core.codec.RecordCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and writes the {@link StateEntry}s of a table in its state rows. */
final class MergeState {
  /** The first byte of a name, which is stored. A comment gives the rest, and the entry. */
  enum Kind {
    /** With a key of the table: {@code Versions}. */
    VERSIONS('K'),
    /** A record key other than the table's key: the {@code Keys} of its rows. */
    RECORD_KEY('R'),
    /**
     * The start of a record key that a row has had, which identifies its columns: a {@code Marker}.
     */
    KEY_SHAPE('H'),
    /** A WAL offset: the {@code Deletion} there. */
    DELETED_ROW('D'),
    /** A partition: its latest {@code Deletion}. */
    LATEST_DELETION('L'),
    /** A record key, or with a key of the table: its {@code Deletion}, without the row. */
    DELETED_KEY('X'),
    /** A WAL offset: as a {@code Deletion}, the array columns that a creation there set to NULL. */
    NULL_ARRAYS('Z'),
    /** A WAL offset: the {@code Keys} of the rows that wait for the deletion there. */
    WAITING_KEYS('W'),
    /** A time, and the address of a {@code Deletion} that was stored then: a {@code Marker}. */
    EXPIRY('E'),
    /** With a key of the table whose rows may conflict or be incomplete: {@code Unresolved}. */
    UNRESOLVED_KEY('U'),
    /** A partition: its {@code Progress}. */
    PROGRESS('P'),
    /** A partition, and the identity of a change at its latest position: a {@code Marker}. */
    IDENTITY('I'),
    /** {@code Truncate}. */
    TRUNCATE('T'),
    /** {@code Unresolved}, for an event that precedes the truncate only if that is repeated. */
    AWAITED_REPEAT('A'),
    /** As a {@code Deletion}, a creation that has replaced a row without its deletion. */
    MISSED_DELETION('M'),
    /** {@code Snapshot}. */
    SNAPSHOT('S'),
    /** With a key of an upsert table: its {@code LatestUpsert}. */
    LATEST_UPSERT('O'),
    /** A time, with the key of a tombstone that was read then: a {@code Marker}. */
    TOMBSTONE_EXPIRY('F'),
    /** {@code Untracked}. */
    UNTRACKED('N');

    private final byte code;

    Kind(char code) {
      this.code = (byte) code;
    }

    /** Names with non-negative {@code numbers} sort by those. */
    Address createAddress(long... numbers) {
      ByteBuffer name = ByteBuffer.allocate(1 + Long.BYTES * numbers.length).put(code);
      for (long number : numbers) {
        name.putLong(number);
      }
      return new Address(Value.of(name.array()), List.of());
    }

    Address createAddress(List<Value> key) {
      return new Address(Value.of(new byte[] {code}), key);
    }
  }

  /** The primary key of a state row. {@code key} is empty unless it belongs to one of the table. */
  record Address(Value name, List<Value> key) {
    Address appendName(byte[] suffix) {
      byte[] prefix = name.getBytes();
      return new Address(
          Value.of(
              ByteBuffer.allocate(prefix.length + suffix.length).put(prefix).put(suffix).array()),
          key);
    }

    boolean startsWith(Address prefix) {
      byte[] bytes = name.getBytes();
      byte[] start = prefix.name.getBytes();
      return bytes.length >= start.length
          && Arrays.equals(bytes, 0, start.length, start, 0, start.length);
    }
  }

  private final SortedRows rows;
  private final int keyColumnCount;

  MergeState(SortedRows rows, int keyColumnCount) {
    this.rows = rows;
    this.keyColumnCount = keyColumnCount;
  }

  <T extends StateEntry> @Nullable T findEntry(Address address, Class<T> type) {
    Value[] row = rows.findRow(createRow(address, Value.NULL));
    return row == null ? null : RecordCodec.decode(type, row[row.length - 1].getBytes());
  }

  <T extends StateEntry> void putEntry(Address address, Class<T> type, T entry) {
    rows.putRow(createRow(address, Value.of(RecordCodec.encode(type, entry))));
  }

  void removeEntry(Address address) {
    rows.removeRow(createRow(address, Value.NULL));
  }

  /** Returns the first address above {@code cursor}, if it starts with {@code prefix}. */
  @Nullable Address findNextAddress(Address prefix, Address cursor) {
    Value[] row = rows.findRowAfter(createRow(cursor, Value.NULL));
    if (row == null) {
      return null;
    }
    var next =
        new Address(
            row[0], row[1].isNull() ? List.of() : Arrays.asList(row).subList(1, row.length - 1));
    return next.startsWith(prefix) ? next : null;
  }

  private Value[] createRow(Address address, Value value) {
    Value[] row = new Value[keyColumnCount + 2];
    row[0] = address.name;
    for (int index = 0; index < keyColumnCount; index++) {
      row[index + 1] = address.key.isEmpty() ? Value.NULL : address.key.get(index);
    }
    row[row.length - 1] = value;
    return row;
  }
}
