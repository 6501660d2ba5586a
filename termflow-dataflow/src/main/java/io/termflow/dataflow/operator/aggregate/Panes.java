package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import io.termflow.dataflow.state.ColumnCodec;
import java.util.Arrays;
import java.util.List;

/**
 * Panes in columns. A pane is the partial state of some rows of one group that expire in the same
 * second.
 *
 * @param groups the row of each pane's group
 * @param fields the words of the {@link PaneCall}s, by field and then by pane
 */
record Panes(int[] groups, long[] seconds, long[][] fields) {
  /** Returns panes whose words are 0. */
  static Panes allocate(int count, int fieldCount) {
    long[][] fields = new long[fieldCount][];
    Arrays.setAll(fields, _ -> new long[count]);
    return new Panes(new int[count], new long[count], fields);
  }

  /** Returns the panes, without values, that {@code order} gives some items. */
  static Panes allocate(PaneOrder order, int[] itemGroups, long[] itemSeconds, int fieldCount) {
    Panes panes = allocate(order.paneCount(), fieldCount);
    int[] indexes = order.paneIndexes();
    for (int item = 0; item < indexes.length; item++) {
      panes.groups[indexes[item]] = itemGroups[item];
      panes.seconds[indexes[item]] = itemSeconds[item];
    }
    return panes;
  }

  static Panes concatenate(List<Panes> parts) {
    Panes all =
        allocate(parts.stream().mapToInt(Panes::getCount).sum(), parts.getFirst().fields.length);
    int start = 0;
    for (Panes part : parts) {
      System.arraycopy(part.groups, 0, all.groups, start, part.getCount());
      System.arraycopy(part.seconds, 0, all.seconds, start, part.getCount());
      for (int field = 0; field < all.fields.length; field++) {
        System.arraycopy(part.fields[field], 0, all.fields[field], start, part.getCount());
      }
      start += part.getCount();
    }
    return all;
  }

  /** Reads what {@link #encode} returned. */
  static Panes decode(ByteReader input, long second, int fieldCount) {
    int count = input.readVarInt();
    Panes panes = allocate(count, fieldCount);
    ColumnCodec.readRowIds(input, panes.groups, count, panes.seconds);
    Arrays.fill(panes.seconds, second);
    for (long[] field : panes.fields) {
      ColumnCodec.readLongs(input, count, field);
    }
    return panes;
  }

  /** Returns the count, the groups and the fields of one second's panes, whose groups ascend. */
  byte[] encode() {
    ByteWriter output = new ByteWriter(2 * getCount() + 16 * (fields.length + 1));
    output.writeVarLong(getCount());
    ColumnCodec.writeRowIds(output, groups, getCount(), new long[getCount()]);
    for (long[] field : fields) {
      ColumnCodec.writeLongs(output, field, getCount());
    }
    return output.toByteArray();
  }

  int getCount() {
    return groups.length;
  }

  /** Returns the panes {@code [start, end)} with their first {@code fieldCount} fields, to read. */
  Panes copyRange(int start, int end, int fieldCount) {
    if (start == 0 && end == getCount()) {
      return new Panes(groups, seconds, Arrays.copyOf(fields, fieldCount));
    }
    long[][] copies = new long[fieldCount][];
    Arrays.setAll(copies, field -> Arrays.copyOfRange(fields[field], start, end));
    return new Panes(
        Arrays.copyOfRange(groups, start, end), Arrays.copyOfRange(seconds, start, end), copies);
  }

  /** Returns the panes {@code indexes[0..count)} with their first {@code fieldCount} fields. */
  Panes gather(int[] indexes, int count, int fieldCount) {
    Panes selected = allocate(count, fieldCount);
    for (int index = 0; index < count; index++) {
      selected.groups[index] = groups[indexes[index]];
      selected.seconds[index] = seconds[indexes[index]];
    }
    for (int field = 0; field < fieldCount; field++) {
      long[] source = fields[field];
      long[] target = selected.fields[field];
      for (int index = 0; index < count; index++) {
        target[index] = source[indexes[index]];
      }
    }
    return selected;
  }
}
