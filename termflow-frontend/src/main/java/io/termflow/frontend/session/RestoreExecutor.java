package io.termflow.frontend.session;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.codec.RecordCodec;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.frontend.backup.BackupFormat;
import io.termflow.frontend.backup.BackupRecord;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.cluster.ViewWaiter;
import io.termflow.frontend.copy.CopyInput;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.CatalogMessage.CreateRelation;
import io.termflow.protocol.message.CatalogMessage.DropRelations;
import io.termflow.protocol.message.CatalogMessage.SetRetention;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SqlRole;
import io.termflow.protocol.model.ViewState;
import io.termflow.sql.binder.Binder;
import io.termflow.sql.binder.BoundStatement;
import io.termflow.sql.optimizer.Planner;
import io.termflow.sql.parser.SqlParser;
import java.io.IOException;
import java.io.InputStream;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Loads a backup from COPY data into a cluster without relations, and rebuilds its views. */
final class RestoreExecutor {
  private static final long WRITE_BYTES = 16 << 20;

  private final Execution execution;
  private final Session session;
  private final ClusterGateway cluster;

  /** By id in the source cluster; each has its new id and its saved retention. */
  private final Map<Long, Relation.Table> tables = new LinkedHashMap<>();

  /** By new id. */
  private final Map<Long, BackupRecord.SavedView> views = new LinkedHashMap<>();

  private final List<SqlRole> roles = new ArrayList<>();
  private final List<Batch> pendingRows = new ArrayList<>();
  private long pendingTableId;
  private long pendingBytes;
  private long rowCount;

  RestoreExecutor(Execution execution) {
    this.execution = execution;
    session = execution.session;
    cluster = execution.cluster;
  }

  /** Returns the number of restored rows. A failure drops the relations that were created. */
  long restoreBackup() {
    session.checkWritable("CALL termflow.restore");
    List<Relation> existing = getCatalog().getRelations();
    if (!existing.isEmpty()) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot restore into a cluster that has relations: it has "
              + existing.size()
              + ", such as \""
              + existing.getFirst().name()
              + "\"");
    }
    try {
      applyRecords(new CopyStream(session.client.beginCopyIn(true, 0)));
      awaitViews();
      for (Relation.Table table : tables.values()) {
        if (table.retentionMillis() >= 0) {
          cluster.changeCatalog(new SetRetention(table.id(), table.retentionMillis()));
        }
      }
      roles.forEach(this::createRole);
      return rowCount;
    } catch (IOException failure) {
      dropCreatedRelations(failure);
      throw TermflowException.from(failure);
    } catch (RuntimeException | Error failure) {
      dropCreatedRelations(failure);
      throw failure;
    }
  }

  private void applyRecords(InputStream input) throws IOException {
    while (true) {
      execution.cancellation.throwIfCanceled();
      BackupRecord record = RecordCodec.decode(BackupRecord.class, BackupFormat.readPayload(input));
      if (!(record instanceof BackupRecord.SavedRows rows
          && rows.tableId() == pendingTableId
          && pendingBytes < WRITE_BYTES)) {
        writePendingRows();
      }
      switch (record) {
        case BackupRecord.SavedTable(Relation.Table table) -> createTable(table);
        case BackupRecord.SavedRows(long tableId, Batch batch) -> addRows(tableId, batch);
        case BackupRecord.SavedView view -> createView(view);
        case BackupRecord.SavedRole(SqlRole role) -> roles.add(role);
        case BackupRecord.SavedWarning(String message) -> sendWarning(message);
        case BackupRecord.EndOfBackup(long expectedRowCount) -> {
          if (rowCount != expectedRowCount) {
            throw BackupFormat.createCorruption(
                "it has " + rowCount + " rows instead of " + expectedRowCount);
          }
          if (input.read() >= 0) {
            throw BackupFormat.createCorruption("data follows its last record");
          }
          return;
        }
      }
    }
  }

  /** Retention stays unlimited until every view has read the rows. */
  private void createTable(Relation.Table saved) {
    long id = cluster.changeCatalog(new CreateRelation(copyTable(saved, 0, -1), 0)).relationId();
    tables.put(saved.id(), copyTable(saved, id, saved.retentionMillis()));
  }

  private static Relation.Table copyTable(Relation.Table table, long id, long retentionMillis) {
    return new Relation.Table(
        id,
        table.name(),
        table.columns(),
        table.primaryKey(),
        table.partitionCount(),
        retentionMillis,
        table.kafka());
  }

  private void addRows(long tableId, Batch batch) {
    Relation.Table table = tables.get(tableId);
    if (table == null
        || batch.weights() != null
        || !batch.columns().stream()
            .map(LongVector.class::isInstance)
            .toList()
            .equals(table.getColumnTypes().stream().map(DataType::isLong).toList())) {
      throw BackupFormat.createCorruption("rows do not match the table with id " + tableId);
    }
    execution.memory.reserveBytes(batch.estimateBytes());
    pendingTableId = tableId;
    pendingBytes += batch.estimateBytes();
    pendingRows.add(batch);
  }

  private void writePendingRows() {
    if (!pendingRows.isEmpty()) {
      rowCount +=
          cluster
              .write(
                  requireNonNull(tables.get(pendingTableId)),
                  new InsertRows(List.copyOf(pendingRows), null, "Z"),
                  null)
              .rowCount();
      pendingRows.clear();
      pendingBytes = 0;
      execution.memory.releaseAll();
    }
  }

  private void createView(BackupRecord.SavedView saved) {
    String sql =
        "CREATE MATERIALIZED VIEW "
            + quoteIdentifier(saved.name())
            + saved.columns().stream()
                .map(column -> quoteIdentifier(column.name()))
                .collect(Collectors.joining(", ", " (", ") AS "))
            + saved.query();
    BoundStatement.CreateView create =
        (BoundStatement.CreateView)
            Binder.bindStatement(
                    SqlParser.parseStatements(sql).getFirst(),
                    List.of(),
                    new SessionCatalog(getCatalog(), session.getSettings()),
                    ZoneId.of(saved.timeZone()))
                .statement();
    if (!create.getColumns().equals(saved.columns())) {
      throw new TermflowException(
          SqlState.DATATYPE_MISMATCH,
          "the query of materialized view \""
              + saved.name()
              + "\" yields other column types than in the backup");
    }
    DataflowPlan plan = Planner.planView(create.query().plan(), saved.timeZone());
    views.put(
        cluster
            .changeCatalog(
                new CreateRelation(
                    new Relation.View(0, saved.name(), saved.columns(), saved.query(), plan), 0))
            .relationId(),
        saved);
  }

  private static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** A suspended view is kept, as in the source cluster, so that it cannot prevent the restore. */
  private void awaitViews() {
    List<Long> viewIds = List.copyOf(views.keySet());
    ViewWaiter.awaitViews(cluster, getCatalog(), viewIds, execution.cancellation);
    for (ViewEpoch view : cluster.getEpochs(viewIds, execution.cancellation).views()) {
      if (view.state() == ViewState.SUSPENDED) {
        sendWarning(
            "view "
                + requireNonNull(views.get(view.viewId())).name()
                + " is suspended, and the views that read it wait for it: "
                + view.lastError());
      }
    }
  }

  /** An existing role is kept, so that a restore cannot lock out the cluster's administrator. */
  private void createRole(SqlRole role) {
    SqlRole existing = getCatalog().findRole(role.name());
    if (existing == null) {
      cluster.changeCatalog(
          new CatalogMessage.AddRole(
              role.name(),
              new CatalogMessage.RoleAttributes(role.level(), role.canLogin(), role.password())));
    } else if (existing.level() != role.level()
        || existing.canLogin() != role.canLogin()
        || !existing.password().equals(role.password())) {
      sendWarning(
          "role "
              + role.name()
              + " already exists, and keeps its access level, login and password");
    }
  }

  private void dropCreatedRelations(Throwable cause) {
    List<Long> ids =
        Stream.concat(tables.values().stream().map(Relation.Table::id), views.keySet().stream())
            .toList();
    try {
      if (!ids.isEmpty()) {
        cluster.changeCatalog(new DropRelations(ids, true));
      }
    } catch (TermflowException failure) {
      cause.addSuppressed(failure);
    }
  }

  private void sendWarning(String message) {
    session.client.sendWarning(SqlState.WARNING, message);
  }

  private CatalogVersion getCatalog() {
    return session.services.catalogCache().getCurrent(execution.cancellation);
  }

  private static final class CopyStream extends InputStream {
    private final CopyInput input;

    CopyStream(CopyInput input) {
      this.input = input;
    }

    @Override
    public int read() {
      byte[] next = new byte[1];
      return read(next, 0, 1) < 0 ? -1 : next[0] & 0xFF;
    }

    @Override
    public int read(byte[] target, int offset, int length) {
      return length == 0 ? 0 : input.readBytes(target, offset, length);
    }
  }
}
