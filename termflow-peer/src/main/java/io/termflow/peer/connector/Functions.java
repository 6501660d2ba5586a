package io.termflow.peer.connector;

import static java.util.Objects.requireNonNull;

import io.termflow.peer.events.Column;
import io.termflow.peer.events.EventFile;
import org.apache.flink.table.annotation.DataTypeHint;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.table.functions.FunctionContext;
import org.apache.flink.table.functions.ScalarFunction;
import org.jspecify.annotations.Nullable;

/** Functions that spare Flink a join with reference data, and calendar arithmetic. */
public final class Functions {
  private Functions() {}

  /** Reads a column of a table's initial contents, whose keys are the row numbers. */
  public abstract static class Lookup extends ScalarFunction {
    private final String directory;
    private final String table;
    private final String column;
    private transient @Nullable EventRow row;
    private transient long firstOffset;
    private transient int rowBytes;
    transient int field;

    Lookup(String directory, String table, String column) {
      this.directory = directory;
      this.table = table;
      this.column = column;
    }

    @Override
    public void open(FunctionContext context) {
      EventFile file = EventFile.open(directory, table);
      row = new EventRow(file);
      firstOffset = file.getStartOffset(0, EventFile.ALL_REGIONS);
      rowBytes = file.getRowBytes();
      field = Column.findIndex(file.getColumns(), column);
    }

    EventRow findRow(int key) {
      requireNonNull(row).setRowOffset(firstOffset + (long) key * rowBytes);
      return row;
    }
  }

  /** A lookup of a text column that is not null. */
  public static final class TextLookup extends Lookup {
    public TextLookup(String directory, String table, String column) {
      super(directory, table, column);
    }

    @DataTypeHint(value = "STRING", bridgedTo = StringData.class)
    public StringData eval(Integer key) {
      return findRow(key).getString(field);
    }
  }

  /** A lookup of an integer column. */
  public static final class IntegerLookup extends Lookup {
    public IntegerLookup(String directory, String table, String column) {
      super(directory, table, column);
    }

    public @Nullable Integer eval(Integer key) {
      EventRow row = findRow(key);
      return row.isNullAt(field) ? null : row.getInt(field);
    }
  }

  /** Numbers the tumbling windows of a given width in seconds. */
  public static final class WindowIndex extends ScalarFunction {
    public long eval(
        @DataTypeHint(value = "TIMESTAMP(3)", bridgedTo = TimestampData.class) TimestampData time,
        int widthSeconds) {
      return time.getMillisecond() / (1000L * widthSeconds);
    }
  }
}
