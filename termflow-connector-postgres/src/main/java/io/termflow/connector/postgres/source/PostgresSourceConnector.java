package io.termflow.connector.postgres.source;

import io.termflow.connector.source.SourceConnector;
import io.termflow.connector.source.SourceContext;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.model.ExternalTable;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Relation.ColumnDefinition;
import io.termflow.protocol.model.Source;
import io.termflow.protocol.runtime.NodeConfig;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** The connector {@code postgres} of CREATE SOURCE. */
public final class PostgresSourceConnector implements SourceConnector {
  private static final int MIN_SERVER_VERSION = 15;

  @Override
  public String getName() {
    return "postgres";
  }

  @Override
  public void checkDefinition(Source source, NodeConfig node) {
    try (var database = new SourceDatabase(source, node)) {
      Connection connection = database.openQueryConnection();
      if (connection.getMetaData().getDatabaseMajorVersion() < MIN_SERVER_VERSION) {
        throw TermflowException.createUnsupported(
            "a source before PostgreSQL " + MIN_SERVER_VERSION);
      }
      String walLevel =
          SourceDatabase.queryRows(connection, "SHOW wal_level", row -> row.getString(1))
              .getFirst();
      if (!walLevel.equals("logical")) {
        throw new TermflowException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "PostgreSQL has wal_level = " + walLevel + ", and a source needs wal_level = logical");
      }
      new SourceCatalog(connection, database.getPublication()).checkPublication();
      // This needs the attribute REPLICATION.
      database.openReplicationConnection();
    } catch (SQLException failure) {
      throw SourceDatabase.convertFailure(failure);
    }
  }

  @Override
  public Relation.Table resolveTable(
      Source source, Relation.Table declared, String externalName, NodeConfig node) {
    try (var database = new SourceDatabase(source, node)) {
      var catalog = new SourceCatalog(database.openQueryConnection(), database.getPublication());
      ExternalSchema schema = catalog.readPublishedTable(externalName);
      List<ColumnDefinition> columns =
          declared.columns().isEmpty()
              ? ColumnMapping.inferColumns(catalog, schema)
              : declared.columns();
      Relation.Table table =
          ColumnMapping.attachKey(
              declared, new ExternalTable(source.id(), schema.name()), columns, schema);
      ColumnMapping.checkTable(catalog, table, schema);
      return table;
    } catch (SQLException failure) {
      throw SourceDatabase.convertFailure(failure);
    }
  }

  @Override
  public void runTask(SourceContext context) {
    new ReplicationTask(context).runTerm();
  }

  @Override
  public void releaseSource(Source source, NodeConfig node) {
    try (var database = new SourceDatabase(source, node)) {
      new ReplicationSlot(database.openQueryConnection(), source, Long.MAX_VALUE)
          .dropEarlierSlots();
    } catch (SQLException failure) {
      throw SourceDatabase.convertFailure(failure);
    }
  }
}
