package io.termflow.frontend.session;

import io.termflow.frontend.cluster.ProvisionalIds;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Orders the commits of a transaction's tables, all of which it identifies by id. A table that has
 * received rows of another one precedes that one's later changes, so a fault between two commits
 * never leaves a deletion without the copy of its rows.
 */
final class CommitOrder {
  /** The tables from which each table has received rows, also through other tables. */
  private final Map<Long, Set<Long>> inputsByTable = new HashMap<>();

  /** The tables that must commit before each existing table. */
  private final Map<Long, Set<Long>> predecessorsByTable = new HashMap<>();

  private final LongPredicate isDropped;

  CommitOrder(LongPredicate isDropped) {
    this.isDropped = isDropped;
  }

  /** Returns {@code tableIds} with the tables from which they have received rows. */
  Set<Long> expandInputs(Collection<Long> tableIds) {
    Set<Long> inputs = new HashSet<>(tableIds);
    tableIds.forEach(tableId -> inputs.addAll(inputsByTable.getOrDefault(tableId, Set.of())));
    return inputs;
  }

  /**
   * @param isOrdered whether the statement can remove rows, or a retry would read its rows
   */
  void addStatement(long tableId, Set<Long> inputIds, boolean isOrdered) {
    if (isOrdered && !ProvisionalIds.isProvisional(tableId) && !inputsByTable.isEmpty()) {
      predecessorsByTable
          .computeIfAbsent(tableId, _ -> new HashSet<>())
          .addAll(listCopies(tableId));
    }
    if (!inputIds.isEmpty()) {
      inputsByTable.computeIfAbsent(tableId, _ -> new HashSet<>()).addAll(inputIds);
    }
  }

  private Set<Long> listCopies(long tableId) {
    Set<Long> copies = new HashSet<>();
    inputsByTable.forEach(
        (copyId, inputs) -> {
          if (copyId != tableId && inputs.contains(tableId)) {
            copies.add(copyId);
          }
        });
    return copies;
  }

  /** Returns whether no order would remain after an ordered statement on the table. */
  boolean closesCycle(long tableId) {
    return listCopies(tableId).stream()
        .anyMatch(copyId -> listPredecessors(copyId).contains(tableId));
  }

  /** Returns the tables that must commit earlier, also because of other tables. */
  Set<Long> listPredecessors(long tableId) {
    Set<Long> found = new HashSet<>();
    Deque<Long> remaining = new ArrayDeque<>(Set.of(tableId));
    while (!remaining.isEmpty()) {
      long laterId = remaining.pop();
      // The rows of a dropped copy remain only in its own copies.
      predecessorsByTable.getOrDefault(laterId, Set.of()).stream()
          .flatMap(id -> isDropped.test(id) ? listCopies(id).stream() : Stream.of(id))
          .filter(id -> id != laterId)
          .filter(found::add)
          .forEach(remaining::add);
    }
    return found;
  }

  /** Follows a commit of the writes. Some tables' copies still await their publication. */
  void retainTables(LongPredicate isUnpublished) {
    predecessorsByTable.clear();
    inputsByTable.keySet().removeIf(tableId -> !isUnpublished.test(tableId));
  }

  void clear() {
    predecessorsByTable.clear();
    inputsByTable.clear();
  }
}
