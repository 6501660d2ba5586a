package io.termflow.connector.postgres.source;

import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** The columns of the tuples that pgoutput sends for a table, until its next such message. */
record RelationMessage(long oid, List<Column> columns) {
  /** {@code isIdentity} columns are in the old tuple of each deletion and change of the key. */
  record Column(String name, boolean isIdentity, long typeOid, int typeModifier) {}

  /** {@code message} is positioned after its type. */
  static RelationMessage decodeMessage(ByteBuffer message) {
    long oid = Integer.toUnsignedLong(message.getInt());
    // The schema, the name and the kind of replica identity.
    readString(message);
    readString(message);
    message.get();
    List<Column> columns = new ArrayList<>();
    for (int remaining = message.getShort(); remaining > 0; remaining--) {
      boolean isIdentity = (message.get() & 1) != 0;
      columns.add(
          new Column(
              readString(message),
              isIdentity,
              Integer.toUnsignedLong(message.getInt()),
              message.getInt()));
    }
    return new RelationMessage(oid, columns);
  }

  private static String readString(ByteBuffer message) {
    int length = 0;
    while (message.get(message.position() + length) != 0) {
      length++;
    }
    byte[] bytes = new byte[length];
    message.get(bytes).get();
    return new String(bytes, StandardCharsets.UTF_8);
  }

  /**
   * Returns whether each column of {@code schema} is at its index. Tuples have no column numbers,
   * so a name at another index can belong to another column.
   */
  boolean hasPositionsOf(ExternalSchema schema) {
    return schema.columns().stream()
        .allMatch(
            expected ->
                expected.tuplePosition() == 0
                    || (expected.tuplePosition() <= columns.size()
                        && columns
                            .get(expected.tuplePosition() - 1)
                            .name()
                            .equals(expected.name())));
  }

  /** Returns the position in {@code table} of each column, or -1. */
  int[] mapColumns(Relation.Table table, ExternalSchema schema) {
    int previousIndex = -1;
    for (ExternalSchema.Column expected : schema.columns()) {
      String subject = "column \"" + expected.name() + "\" of " + schema.name();
      Column sent =
          columns.stream()
              .filter(column -> column.name().equals(expected.name()))
              .findFirst()
              .orElseThrow(() -> new TableStoppedException(subject + " was dropped or renamed"));
      // Columns never change their order, unless they have exchanged their names.
      if (columns.indexOf(sent) < previousIndex) {
        throw new TableStoppedException(subject + " was dropped or renamed");
      }
      previousIndex = columns.indexOf(sent);
      if (sent.typeOid() != expected.typeOid() || sent.typeModifier() != expected.typeModifier()) {
        throw new TableStoppedException(subject + " has changed its type");
      } else if (!sent.isIdentity() && schema.keyNames().contains(sent.name())) {
        throw new TableStoppedException(
            schema.name() + " has changed its primary key or replica identity");
      }
    }
    return columns.stream().mapToInt(column -> table.findPosition(column.name())).toArray();
  }
}
