package io.termflow.frontend.definition;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.model.AccessEntry;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Relation.ColumnDefinition;
import io.termflow.protocol.model.Schema;
import io.termflow.sql.parser.SqlLimits;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Keeps the data that a transaction's definitions destroy through a publication that precedes the
 * end of its batch. Dropped relations and columns are published under other names, and retention
 * stays as it was. The drops are then staged again.
 */
public final class DeferredDrops {
  private final StagedDefinitions definitions;

  private final List<Long> relationIds = new ArrayList<>();
  private final List<Long> changeLogIds = new ArrayList<>();

  /** The final definitions of the tables that were published with more columns or retention. */
  private final List<Relation.Table> tables = new ArrayList<>();

  /** The dropped roles and schemas, which a retained relation can need. */
  private List<AccessEntry> entries = List.of();

  private final List<String> descriptions = new ArrayList<>();

  public DeferredDrops(StagedDefinitions definitions) {
    this.definitions = definitions;
  }

  /** Names the relations and columns that remain if the batch fails. */
  public List<String> listDescriptions() {
    return List.copyOf(descriptions);
  }

  /** Returns the catalog to publish instead of {@code catalog}. */
  CatalogVersion retainData(CatalogVersion catalog, Set<Long> replacedViewIds) {
    relationIds.clear();
    changeLogIds.clear();
    tables.clear();
    descriptions.clear();
    Map<Long, Relation> published = new LinkedHashMap<>();
    catalog.getRelations().forEach(relation -> published.put(relation.id(), relation));
    Set<String> names = published.values().stream().map(Relation::name).collect(Collectors.toSet());
    CatalogVersion committed = catalog.getCommitted();
    committed.getRelations().forEach(relation -> names.add(relation.name()));
    // The catalog lists a view after its inputs.
    for (Relation old : definitions.getHiddenRelations().listOtherRelations(committed)) {
      Relation staged = published.get(old.id());
      if (staged instanceof Relation.Table table) {
        published.put(table.id(), retainTableData(table, (Relation.Table) old));
      } else if (staged == null && !old.isReplacement() && !replacedViewIds.contains(old.id())) {
        if (published.keySet().containsAll(old.listDependencyIds())) {
          published.put(old.id(), retainRelation(old, committed, names));
        } else if (old instanceof Relation.View) {
          throw new TermflowException(
              SqlState.ACTIVE_SQL_TRANSACTION,
              "the statement needs the earlier definitions to commit, which would drop \""
                  + old.name()
                  + "\" before the rest of the batch has succeeded; commit first");
        }
      }
    }
    entries =
        committed.getAccess().listEntries().stream()
            .filter(entry -> catalog.getAccess().findEntry(entry.getKey()) == null)
            .toList();
    entries.forEach(entry -> descriptions.add(entry.getKey()));
    return catalog.createProvisional(
        List.copyOf(published.values()),
        catalog.getAccess().replaceEntries(List.of(), entries),
        retainChangeLogs(catalog, published));
  }

  /** A sink cannot be renamed, and its columns need not be in a replacement of its view. */
  private List<ChangeLog> retainChangeLogs(CatalogVersion catalog, Map<Long, Relation> published) {
    List<ChangeLog> logs = new ArrayList<>(catalog.getChangeLogs());
    for (ChangeLog old : catalog.getCommitted().getChangeLogs()) {
      if (logs.stream().anyMatch(log -> log.id() == old.id())) {
        continue;
      }
      Relation.View view = catalog.getCommitted().getViewOf(old);
      String description =
          old.sink() == null
              ? "the retained changes of \"" + view.name() + "\""
              : "sink \"" + old.sink().name() + "\"";
      boolean hasSuccessor =
          (old.sink() == null
                  ? catalog.findRetainedChanges(view)
                  : catalog.findSink(old.sink().name()))
              != null;
      if (hasSuccessor
          || !(published.get(view.id()) instanceof Relation.View publishedView)
          || (old.sink() != null
              && !old.sink().mapColumns(publishedView).equals(old.sink().mapColumns(view)))) {
        throw new TermflowException(
            SqlState.ACTIVE_SQL_TRANSACTION,
            "the statement needs the earlier definitions to commit, which would drop "
                + description
                + " before the rest of the batch has succeeded; commit first");
      }
      logs.add(old);
      changeLogIds.add(old.id());
      descriptions.add(description);
    }
    return logs;
  }

  private Relation retainRelation(Relation old, CatalogVersion committed, Set<String> names) {
    String localName =
        createName(
            old.getLocalName(), name -> names.add(Schema.qualifyName(old.getSchemaName(), name)));
    Relation retained = old.withName(Schema.qualifyName(old.getSchemaName(), localName));
    for (long inputId : old.listDependencyIds()) {
      var bindings = retained.listBindingsWith(committed.getRelation(inputId));
      retained =
          retained instanceof Relation.View view
              ? view.withSchema(view.name(), view.columns(), List.of()).withInputBindings(bindings)
              : ((Relation.PlainView) retained).withInputBindings(bindings);
    }
    relationIds.add(old.id());
    descriptions.add("\"" + retained.name() + "\"");
    return retained;
  }

  private Relation.Table retainTableData(Relation.Table staged, Relation.Table old) {
    List<ColumnDefinition> columns = new ArrayList<>(staged.columns());
    Set<String> names = new HashSet<>(columns.stream().map(ColumnDefinition::name).toList());
    for (int position : old.listVisiblePositions()) {
      if (position < columns.size() && columns.get(position).isDropped()) {
        ColumnDefinition column = old.columns().get(position);
        String name = createName(column.name(), names::add);
        columns.set(
            position,
            new ColumnDefinition(
                name, column.type(), false, null, column.missingValue(), false, column.comment()));
        descriptions.add("\"" + staged.name() + "\".\"" + name + "\"");
      }
    }
    boolean isShortened =
        staged.retentionMillis() >= 0
            && (old.retentionMillis() < 0 || staged.retentionMillis() < old.retentionMillis());
    Relation.Table retained =
        staged
            .withSchema(staged.name(), columns)
            .withRetention(isShortened ? old.retentionMillis() : staged.retentionMillis());
    if (!retained.equals(staged)) {
      tables.add(staged);
    }
    return retained;
  }

  /** The result fits into an identifier, so that a statement can name it. */
  private static String createName(String name, Predicate<String> tryReserve) {
    for (int number = 1; ; number++) {
      String suffix = number == 1 ? " (dropped)" : " (dropped " + number + ")";
      CharBuffer prefix = CharBuffer.wrap(name);
      UTF_8
          .newEncoder()
          .encode(
              prefix, ByteBuffer.allocate(SqlLimits.MAX_IDENTIFIER_LENGTH - suffix.length()), true);
      String candidate = prefix.flip() + suffix;
      if (tryReserve.test(candidate)) {
        return candidate;
      }
    }
  }

  /** Follows the publication, which {@code committed} contains. */
  public void stageDrops(CatalogVersion committed) {
    if (!changeLogIds.isEmpty()) {
      definitions.addChange(
          new CatalogMessage.DropChangeLogs(List.copyOf(changeLogIds)), List.of());
    }
    if (!relationIds.isEmpty()) {
      definitions.addChange(
          new CatalogMessage.DropRelations(List.copyOf(relationIds), false), List.of());
    }
    if (!entries.isEmpty()) {
      definitions.addChange(
          new CatalogMessage.AlterAccess(entries, List.of(), List.of()), List.of());
    }
    for (Relation.Table table : tables) {
      CatalogVersion catalog = definitions.getCatalog(committed);
      Relation.Table current = (Relation.Table) catalog.getRelation(table.id());
      if (current.retentionMillis() != table.retentionMillis()) {
        definitions.addChange(
            new CatalogMessage.SetRetention(table.id(), table.retentionMillis()), List.of(current));
      }
      List<ColumnDefinition> columns = new ArrayList<>(current.columns());
      for (int position = 0; position < table.columns().size(); position++) {
        if (table.columns().get(position).isDropped()) {
          columns.set(position, table.columns().get(position));
        }
      }
      if (!columns.equals(current.columns())) {
        definitions.addChange(
            new CatalogMessage.AlterSchema(
                catalog.getVersion(),
                table.id(),
                current.name(),
                columns,
                List.of(),
                List.of(),
                0,
                false,
                0,
                0),
            List.of(current));
      }
    }
  }
}
