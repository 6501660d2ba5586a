package io.termflow.dataflow.state;

/**
 * Observes the rows of a table that a checkpoint or a rollback changes, as opposed to its operator.
 * No method may modify {@code rows}.
 */
public interface OverwriteListener {
  /** Called before the live {@code rows} are deleted. */
  void handleDeletions(int[] rows, int count);

  default void handleInsertions(int[] rows, int count) {}

  /** Called when a column outside the key has changed. */
  default void handleUpdate(int row) {}
}
