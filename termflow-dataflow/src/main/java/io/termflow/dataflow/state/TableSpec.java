package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The layout and the indexes of a {@link StateTable}; each setter returns this object. */
public final class TableSpec {
  /** The type of a bookkeeping column: never NULL, and 0 in a new row. */
  public static final DataType WORD = new DataType(TypeKind.BIGINT, Long.SIZE, 0);

  /**
   * The type of a column whose values each pack many rows. Their length does not count in the bound
   * on the length of other values, which spares other tables the measuring of each row.
   */
  public static final DataType BLOB = new DataType(TypeKind.BYTEA, Byte.SIZE, 0);

  /** Which earlier images of changed rows a table keeps in its {@link UndoLog}. */
  public enum History {
    NONE,
    /** The images at the start of the current epoch. */
    EPOCH,
    /** The images of all epochs that were not released. The table holds the task's result. */
    VERSIONS
  }

  /** Splits table rows that each hold the rows of many keys, when the parallelism changes. */
  public interface RowSplitter {
    /**
     * Returns the share of each of {@code rows} that one task owns, whose first column is NULL if
     * it is empty.
     */
    Batch selectShares(Batch rows, int taskIndex, int taskCount);
  }

  /** Rewrites the ids of another table's rows in the first column, when the parallelism changes. */
  public interface ReferenceTranslator {
    /**
     * Returns {@code rows} with each id replaced by {@code newIds}, and without those for which
     * that is -1. The first column is NULL if no id is left.
     */
    Batch translateReferences(Batch rows, IntUnaryOperator newIds);
  }

  record References(StateTable target, ReferenceTranslator translator) {}

  /** The first version of a chunk that omits derived columns. */
  private static final int DERIVED_COLUMNS_VERSION = 4;

  final List<DataType> types;
  @Nullable References references;
  int firstVersion;
  private List<Integer> derivedColumns = List.of();
  @Nullable RowSplitter rowSplitter;
  int keyCount = -1;
  boolean isKeyPartial;
  boolean isResultMetadata;
  int immutableCount;
  int derivedWordCount;
  int expiryColumn = -1;
  int weightColumn = -1;
  History history = History.NONE;
  @Nullable List<Integer> chainColumns;
  @Nullable List<Integer> partitionColumns;

  public TableSpec(List<DataType> types) {
    this.types = List.copyOf(types);
  }

  /** Makes the first {@code count} columns, possibly none, an immutable unique key. */
  public TableSpec setKeyCount(int count) {
    keyCount = count;
    return setImmutableCount(count);
  }

  /**
   * Lets the index of the key omit rows, so that equal rows are only usually merged. It is not
   * restored, and is emptied by a deletion, and after each epoch if rows expire.
   */
  public TableSpec setKeyPartial(boolean isPartial) {
    isKeyPartial = isPartial;
    return this;
  }

  /** Promises that the first {@code count} columns are not updated after the epoch of insertion. */
  public TableSpec setImmutableCount(int count) {
    immutableCount = Math.max(immutableCount, count);
    return this;
  }

  /** Links the rows that are equal in {@code columns}, which must never be updated. */
  public TableSpec setChainColumns(List<Integer> columns) {
    chainColumns = columns;
    return this;
  }

  /** Names the {@link #WORD} column that holds the second at which a row expires. */
  public TableSpec setExpiryColumn(int column) {
    expiryColumn = column;
    return this;
  }

  /** Names the {@link #WORD} column that holds the multiplicity of a row. */
  public TableSpec setWeightColumn(int column) {
    weightColumn = column;
    return this;
  }

  /**
   * Names the columns that equal the keys of the exchange that distributed the rows, in that order.
   * With an empty list task 0 has all rows. With null, the default, any task may have any row; a
   * change of parallelism then moves all rows of a task together, and adds the weights of equal
   * keys.
   */
  public TableSpec setPartitionColumns(@Nullable List<Integer> columns) {
    partitionColumns = columns;
    return this;
  }

  /** Appends words that are not checkpointed; they are 0 in a new or restored row. */
  public TableSpec setDerivedWordCount(int count) {
    derivedWordCount = count;
    return this;
  }

  /**
   * Names mutable columns that the {@link DerivedIndex} of another table computes. Checkpoints omit
   * them, and a standby and a rollback only initialize them in an inserted row. This has no effect
   * on a part of the result, which must load without other tables.
   */
  public TableSpec setDerivedColumns(List<Integer> columns) {
    derivedColumns = columns;
    return this;
  }

  /** Names the version of the chunk format that added the table; earlier ones do not number it. */
  public TableSpec setFirstVersion(int version) {
    firstVersion = version;
    return this;
  }

  /**
   * Declares that the first column, which is immutable, has ids of live rows of the earlier table
   * {@code target}, and belongs to their task. Call {@link StateTable#markReferenced} for those ids
   * with each insertion: every sweep then has their keys before the rows that refer to them.
   */
  public TableSpec setReferences(StateTable target, ReferenceTranslator translator) {
    references = new References(target, translator);
    return setImmutableCount(1).setPartitionColumns(List.of(0));
  }

  boolean isDerived(int column) {
    return !isPartOfResult() && derivedColumns.contains(column);
  }

  /** Returns whether a chunk of {@code version} can have {@code column}. */
  boolean isWritten(int column, int version) {
    return version < DERIVED_COLUMNS_VERSION || !isDerived(column);
  }

  /** Returns whether loading the result needs the table. */
  boolean isPartOfResult() {
    return history == History.VERSIONS || isResultMetadata;
  }

  public TableSpec setHistory(History newHistory) {
    history = newHistory;
    return this;
  }

  /**
   * Loads the table with the result, and after a change of parallelism gives a task's rows to every
   * task that receives any of its state. Only the presence of a row counts, not its weight.
   */
  public TableSpec setResultMetadata() {
    isResultMetadata = true;
    return this;
  }

  /** Makes {@code splitter} distribute the rows, in place of partition columns. */
  public TableSpec setRowSplitter(RowSplitter splitter) {
    rowSplitter = splitter;
    return setPartitionColumns(List.of(0));
  }
}
