package io.termflow.frontend.session;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.limits.Limits;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.statement.Result;
import io.termflow.frontend.statement.ResultColumn;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.ast.UtilityStatement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The open cursors of a session, and the transactions and savepoints that close them. */
public final class Cursors {
  /**
   * {@code savepointCount} is the number of savepoints that the session had created at DECLARE, or
   * -1 once that transaction has committed.
   */
  private record Entry(Cursor cursor, boolean isHeld, long savepointCount) {
    boolean isCommitted() {
      return savepointCount < 0;
    }
  }

  private final Session session;
  private final Map<String, Entry> entries = new HashMap<>();

  Cursors(Session session) {
    this.session = session;
  }

  /** Precedes the query of {@code declare}. */
  void checkDeclaration(StatementNode.DeclareCursor declare) {
    if (!declare.isHeld()
        && !session.isInBlock()
        && session.batch.isFirstStatement()
        && session.batch.isLastStatement()) {
      throw new TermflowException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION,
          "DECLARE CURSOR can only be used in transaction blocks");
    }
    if (entries.containsKey(declare.name())) {
      throw new TermflowException(
          SqlState.DUPLICATE_CURSOR, "cursor \"" + declare.name() + "\" already exists");
    }
    if (entries.size() >= Limits.MAX_PORTALS) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "connection has reached the limit of " + Limits.MAX_PORTALS + " open cursors");
    }
  }

  /** The cursor closes {@code result}, unless this throws. */
  Result addCursor(StatementNode.DeclareCursor declare, Result result) {
    // The remaining rows would be computed after the end of the transaction that they belong to.
    if (declare.isHeld() && result.rows().hasRemainder()) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the result of cursor \""
              + declare.name()
              + "\" is too large for WITH HOLD; declare it without, in a transaction block");
    }
    entries.put(
        declare.name(),
        new Entry(
            new Cursor(declare.name(), result), declare.isHeld(), session.getSavepointCount()));
    return Result.fromTag("DECLARE CURSOR");
  }

  public boolean hasCursor(String name) {
    return entries.containsKey(name);
  }

  public List<ResultColumn> getColumns(String name) {
    return getCursor(name).getColumns();
  }

  /** A cursor whose rows have failed is closed, because its position is unknown. */
  public Result fetchRows(UtilityStatement.FetchCursor fetch) {
    Cursor cursor = getCursor(fetch.name());
    MemoryPool.Reservation memory = session.createReservation();
    try {
      Result result = cursor.fetchRows(fetch, memory, session.getCancellation());
      if (fetch.isMove()) {
        memory.close();
      }
      return result;
    } catch (RuntimeException | Error failure) {
      memory.close();
      closeCursor(fetch.name());
      throw failure;
    }
  }

  public void closeCursor(String name) {
    getCursor(name).close();
    entries.remove(name);
  }

  public void closeAll() {
    closeIf(_ -> true);
  }

  /** Only the cursors WITH HOLD of committed transactions remain. */
  public void finishTransaction(boolean isCommitted) {
    if (!entries.isEmpty()) {
      closeIf(entry -> !entry.isCommitted() && !(isCommitted && entry.isHeld()));
      entries.replaceAll((_, entry) -> new Entry(entry.cursor(), true, -1));
    }
  }

  /** Closes the cursors that were declared after the savepoint {@code number}. */
  void rollBackToSavepoint(long number) {
    closeIf(entry -> entry.savepointCount() >= number);
  }

  private void closeIf(Predicate<Entry> condition) {
    entries.values().stream().filter(condition).forEach(entry -> entry.cursor().close());
    entries.values().removeIf(condition);
  }

  private Cursor getCursor(String name) {
    Entry entry = entries.get(name);
    if (entry == null) {
      throw new TermflowException(
          SqlState.INVALID_CURSOR_NAME, "cursor \"" + name + "\" does not exist");
    }
    return entry.cursor();
  }
}
