package io.termflow.frontend.session;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.frontend.definition.StagedDefinitions;
import io.termflow.frontend.service.Services;
import io.termflow.frontend.write.PendingWrites;
import io.termflow.frontend.write.WriteIdScope;
import io.termflow.frontend.write.WriteRequest;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The write ids of a query or pipeline outside a block. It decides whether a retry skips, applies
 * or refuses what its {@link WriteIdScope}s have not found in the log: the definitions, and the
 * writes that the original did not reach.
 */
final class BatchWriteIds {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchWriteIds.class);

  static final String UNREPEATABLE_EFFECT = "drop, rename or replace something, or add a column";

  private final Services services;
  private final StagedDefinitions definitions;

  /** The last one covers the next write. The others have uncommitted writes or definitions. */
  private final List<WriteIdScope> scopes = new ArrayList<>();

  /** The tables that a repeated statement has read. It has not copied their newer rows. */
  private final Set<Long> uncopiedTableIds = new HashSet<>();

  /** The id of an earlier attempt. It outlasts a replay, which then publishes nothing early. */
  private @Nullable WriteId repeatedId;

  /** Whether {@link WriteIdScope#hasOtherInput} holds for a scope that has ended. */
  private boolean hasOtherInput;

  private boolean retainsScope;

  BatchWriteIds(Services services, StagedDefinitions definitions) {
    this.services = services;
    this.definitions = definitions;
  }

  @Nullable WriteIdScope findScope() {
    return scopes.isEmpty() ? null : scopes.getLast();
  }

  boolean isRetry() {
    return repeatedId != null;
  }

  /** Returns whether the commit can only discard the staged definitions, or refuse them. */
  boolean withholdsDefinitions() {
    return isRetry() && definitions.hasUnrepeatableChange();
  }

  List<WriteIdScope> copyScopes() {
    return scopes.stream().map(WriteIdScope::copyScope).toList();
  }

  void restoreScopes(List<WriteIdScope> saved) {
    scopes.clear();
    saved.forEach(scope -> scopes.add(scope.copyScope()));
  }

  /** Keeps the write id beyond the next {@link #finishBatch}. */
  void retainScope() {
    retainsScope = true;
  }

  void checkNoRecordIsDivided() {
    scopes.forEach(WriteIdScope::checkNoRecordIsDivided);
  }

  void finishBatch() {
    if (!retainsScope) {
      clear();
    }
    retainsScope = false;
  }

  void clear() {
    scopes.clear();
    uncopiedTableIds.clear();
    repeatedId = null;
    hasOtherInput = false;
  }

  void beginScope(WriteId id, List<PendingWrites> pendingWrites) {
    for (WriteIdScope scope : List.copyOf(scopes)) {
      if (scope.isEmpty()
          || (definitions.isEmpty()
              && pendingWrites.stream().noneMatch(pending -> pending.getScope() == scope))) {
        scope.checkRecordsAreReached();
        hasOtherInput |= scope.hasOtherInput();
        scopes.remove(scope);
      }
    }
    scopes.add(new WriteIdScope(services.cluster(), id));
  }

  /**
   * Returns null if the statement must run. One on a new table always does, so that later
   * statements can read its rows; the commit then discards that table.
   */
  WriteIdScope.@Nullable Repeat tryRepeatStatement(
      Relation.Table table, WriteRequest request, Set<Long> inputIds) {
    WriteIdScope scope = scopes.getLast();
    if (ProvisionalIds.isProvisional(table)) {
      scope.getStagedTableIds().add(table.id());
      loadRecordsByName(scope, table);
      return null;
    }
    WriteIdScope.Repeat repeat =
        scope.tryRepeatStatement(definitions.getStoredTable(table), request.value());
    if (repeat != null) {
      repeatedId = scope.getId();
      uncopiedTableIds.addAll(inputIds);
      scope.addStatement(request);
    }
    return repeat;
  }

  /** The original of a batch that creates {@code staged} has created the table with that name. */
  private void loadRecordsByName(WriteIdScope scope, Relation.Table staged) {
    if (services.catalogCache().getCached().findRelation(staged.name())
        instanceof Relation.Table table) {
      scope.loadRecords(table);
      repeatedId = scope.hasOriginal() ? scope.getId() : repeatedId;
    }
  }

  /**
   * Returns the remaining new tables that {@code scope} has written, or that take the name of a
   * table with its record, which a retry would write in that one's place.
   */
  private List<Relation.Table> listStagedTables(WriteIdScope scope) {
    CatalogVersion catalog = definitions.getCatalog(services.catalogCache().getCached());
    return Stream.concat(
            scope.getStagedTableIds().stream().map(tableId -> catalog.findRelation(tableId)),
            scope.listRecordedTableNames().stream().map(name -> catalog.findRelation(name)))
        .filter(
            relation ->
                relation instanceof Relation.Table && ProvisionalIds.isProvisional(relation))
        .map(Relation.Table.class::cast)
        .filter(table -> table.kafka() == null && table.source() == null)
        .distinct()
        .toList();
  }

  /** Follows the rollback or publication of the definitions, which frees the provisional ids. */
  void forgetStagedTables() {
    scopes.forEach(scope -> scope.getStagedTableIds().clear());
  }

  /** A new table can have got its final name since its last write. */
  void loadRenamedTables() {
    for (WriteIdScope scope : scopes) {
      listStagedTables(scope).forEach(table -> loadRecordsByName(scope, table));
    }
  }

  /**
   * Precedes a commit. Returns true if an earlier attempt has applied the whole batch, and throws
   * if the commit could destroy or repeat what that attempt or a later client has stored.
   *
   * @param visibleWrites the new writes to existing tables
   * @param isFinal whether the ids end with this commit
   */
  boolean checkCommit(
      List<PendingWrites> visibleWrites,
      long definitionDigest,
      boolean publishesDefinitions,
      boolean isFinal) {
    if (scopes.isEmpty()) {
      return false;
    }
    loadRenamedTables();
    if (isFinal || !visibleWrites.isEmpty()) {
      scopes.forEach(WriteIdScope::checkRecordsAreReached);
    }
    if (repeatedId == null) {
      if (isFinal
          && definitions.hasUnrepeatableChange()
          && visibleWrites.stream().allMatch(pending -> pending.getScope() == null)
          && scopes.stream()
              .allMatch(
                  scope -> listStagedTables(scope).isEmpty() && findRecordedTable(scope) == null)) {
        throw createUnstoredIdError(scopes.getLast().getId());
      }
      return false;
    }
    if (isFinal
        && publishesDefinitions
        && visibleWrites.isEmpty()
        && scopes.stream().allMatch(scope -> scope.hasPublished(definitionDigest))) {
      return true;
    }
    if (withholdsDefinitions() && (publishesDefinitions || isFinal || !visibleWrites.isEmpty())) {
      throw createPartialRetryError(repeatedId, UNREPEATABLE_EFFECT);
    }
    for (PendingWrites pending : visibleWrites) {
      Relation.Table table = requireNonNull(pending.getTable());
      if (pending.hasChangedRows()
          && uncopiedTableIds.contains(table.id())
          && (hasOtherInput || scopes.stream().anyMatch(WriteIdScope::hasOtherInput))) {
        throw createPartialRetryError(
            repeatedId,
            "change rows of table \"" + table.name() + "\" that the stored writes have not read");
      }
    }
    return false;
  }

  static TermflowException createUnstoredIdError(WriteId id) {
    return new TermflowException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "no table would store write_id \""
            + id.formatValue()
            + "\", because the transaction drops every table that it writes, so a retry would repeat its drops; omit the id, or write to a table that remains");
  }

  static TermflowException createPartialRetryError(WriteId id, String effect) {
    return new TermflowException(
        SqlState.INVALID_PARAMETER_VALUE,
        "an earlier attempt with write_id \""
            + id.formatValue()
            + "\" has stored writes of this query or pipeline, but is not known to have applied the rest, and the retry would "
            + effect
            + "; check which statements took effect, and send the others as a new query");
  }

  /** Returns a table with a record of {@code scope} that the definitions do not drop. */
  private Relation.@Nullable Table findRecordedTable(WriteIdScope scope) {
    CatalogVersion catalog = definitions.getCatalog(services.catalogCache().getCached());
    return scope.listRecordedTableIds().stream()
        .map(tableId -> (Relation.Table) catalog.findRelation(tableId))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  boolean isFinal(PendingWrites pending, boolean isFinalCommit) {
    return isFinalCommit || pending.getScope() != findScope();
  }

  /**
   * Precedes a publication, with which the records of the new tables become visible. Returns the
   * scopes that have such a table.
   */
  List<WriteIdScope> recordInStagedTables(
      List<PendingWrites> stagedWrites, long definitionDigest, boolean isFinal) {
    List<WriteIdScope> recorded = new ArrayList<>();
    for (WriteIdScope scope : scopes) {
      for (Relation.Table table : listStagedTables(scope)) {
        recorded.add(scope);
        if (stagedWrites.stream()
            .noneMatch(
                pending ->
                    pending.getScope() == scope
                        && requireNonNull(pending.getTable()).id() == table.id())) {
          scope.recordDefinitions(definitions.prepareWrite(table), definitionDigest, isFinal);
        }
      }
    }
    return recorded;
  }

  /**
   * Follows a publication, for the scopes that are not {@code recorded}. A failure only leaves a
   * retry without this evidence, so it does not fail the batch.
   */
  void recordPublication(List<WriteIdScope> recorded, long definitionDigest, boolean isFinal) {
    for (WriteIdScope scope : scopes) {
      if (definitionDigest != 0
          && !recorded.contains(scope)
          && !scope.hasPublished(definitionDigest)
          && findRecordedTable(scope) instanceof Relation.Table table) {
        try {
          scope.recordDefinitions(table, definitionDigest, isFinal);
        } catch (TermflowException failure) {
          LOGGER.warn(
              "table \"{}\" has no record of the definitions of a write id: {}",
              table.name(),
              failure.getMessage());
        }
      }
    }
  }
}
