package io.termflow.frontend.statement;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.limits.Limits;
import io.termflow.frontend.memory.MemoryPool;
import java.util.HashMap;
import java.util.Map;

/** The prepared statements of one session. The empty name is the unnamed statement. */
public final class PreparedStatements {
  private record Entry(PreparedStatement statement, int sqlLength) {}

  private final Map<String, Entry> entries = new HashMap<>();
  private final MemoryPool.Reservation memory;
  private long totalSqlLength;

  public PreparedStatements(MemoryPool.Reservation memory) {
    this.memory = memory;
  }

  public PreparedStatement getStatement(String name) {
    Entry entry = entries.get(name);
    if (entry == null) {
      throw new TermflowException(
          SqlState.INVALID_SQL_STATEMENT_NAME,
          "prepared statement \"" + name + "\" does not exist");
    }
    return entry.statement();
  }

  public void removeStatement(String name) {
    Entry entry = entries.remove(name);
    if (entry != null) {
      totalSqlLength -= entry.sqlLength();
      memory.reserveBytes(-MemoryPool.estimateStatementBytes(entry.sqlLength()));
    }
  }

  public void addStatement(String name, PreparedStatement statement, int sqlLength) {
    if (entries.containsKey(name)) {
      throw new TermflowException(
          SqlState.DUPLICATE_PREPARED_STATEMENT,
          "prepared statement \"" + name + "\" already exists");
    }
    int length = name.length() + sqlLength;
    if (entries.size() >= Limits.MAX_PREPARED_STATEMENTS
        || totalSqlLength + length > 2L * Limits.MAX_MESSAGE_BYTES) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "connection has reached the limit of "
              + Limits.MAX_PREPARED_STATEMENTS
              + " prepared statements or "
              + 2L * Limits.MAX_MESSAGE_BYTES
              + " characters in them");
    }
    memory.reserveBytes(MemoryPool.estimateStatementBytes(length));
    entries.put(name, new Entry(statement, length));
    totalSqlLength += length;
  }

  public void removeAll() {
    entries.clear();
    memory.releaseAll();
    totalSqlLength = 0;
  }
}
