package io.termflow.connector.postgres.source;

import static io.termflow.connector.postgres.source.SourceDatabase.queryRows;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads PostgreSQL's catalog. */
final class SourceCatalog {
  private static final long FIRST_USER_OID = 16_384;

  private static final String SCHEMA_QUERY =
      """
      SELECT c.oid::bigint, c.oid::regclass::text, c.relfilenode::bigint, m.membership, k.names,
        a.attname, a.attnum, a.atttypid::bigint, a.atttypmod, a.xmin::text, a.attgenerated <> '',
        CASE WHEN a.atttypid < 16384 THEN '{}' ELSE ARRAY(
          WITH RECURSIVE used(oid) AS (
            SELECT a.atttypid
            UNION SELECT greatest(t.typbasetype, t.typelem) FROM pg_type t JOIN used USING (oid))
          SELECT e.oid || ' ' || e.enumlabel FROM used JOIN pg_enum e ON e.enumtypid = used.oid ORDER BY e.oid) END,
        f.fingerprint, c.reltoastrelid::bigint, listed.oid IS NOT NULL,
        a.atttypid >= 16384 OR (SELECT typname ~ '^_?(reg|aclitem)' FROM pg_type WHERE oid = a.atttypid),
        count(*) FILTER (WHERE coalesce(a.attnum = ANY (listed.prattrs::int2[]),
          a.attgenerated = '' OR (a.attgenerated = 's' AND pub.has_generated))) OVER (PARTITION BY c.oid ORDER BY a.attnum),
        ARRAY(SELECT oid || ':' || xmin FROM pg_enum WHERE a.atttypid >= 16384 AND enumtypid = a.atttypid ORDER BY oid)
      FROM pg_class c
      LEFT JOIN (
        SELECT oid, pubviaroot, to_jsonb(p) ->> 'pubgencols' = 's' AS has_generated
        FROM pg_publication p WHERE pubname = ? OFFSET 0) pub ON true
      LEFT JOIN pg_publication_rel listed ON listed.prpubid = pub.oid AND listed.prrelid = c.oid
      CROSS JOIN LATERAL (
        SELECT concat_ws(' ', c.relpersistence, (
          SELECT concat_ws(' ', p.oid, p.xmin, (
            SELECT string_agg(concat_ws(':', r.oid, n.oid, CASE WHEN n.oid IS NOT NULL THEN d.xmin END,
                CASE WHEN member.oid <> c.oid THEN i.xmin END), ' ' ORDER BY member.oid)
            FROM pg_class member
            LEFT JOIN pg_publication_rel r ON r.prpubid = p.oid AND r.prrelid = member.oid
            LEFT JOIN pg_publication_namespace n ON n.pnpubid = p.oid AND n.pnnspid = member.relnamespace
            LEFT JOIN pg_depend d ON d.classid = 'pg_class'::regclass AND d.objid = member.oid
              AND d.refclassid = 'pg_namespace'::regclass
            LEFT JOIN pg_inherits i ON i.inhrelid = c.oid AND i.inhseqno = 1
            WHERE member.oid = ANY (c.oid || ARRAY(SELECT relid::oid FROM pg_partition_ancestors(c.oid)))
              AND (r.oid IS NOT NULL OR n.oid IS NOT NULL OR p.pubviaroot)))
          FROM pg_publication p WHERE p.pubname = ?)) OFFSET 0) m(membership)
      CROSS JOIN LATERAL (
        SELECT ARRAY(
          SELECT part.attname::text
          FROM pg_index x, unnest(x.indkey::int2[]) WITH ORDINALITY u(number, position), pg_attribute part
          WHERE x.indrelid = c.oid AND x.indimmediate AND x.indisvalid AND u.position <= x.indnkeyatts
            AND CASE c.relreplident WHEN 'i' THEN x.indisreplident WHEN 'n' THEN false ELSE x.indisprimary END
            AND part.attrelid = c.oid AND part.attnum = u.number
          ORDER BY u.position) OFFSET 0) k(names)
      CROSS JOIN LATERAL (
        SELECT concat(
          -- REINDEX CONCURRENTLY replaces the index of a constraint.
          (SELECT coalesce((SELECT oid FROM pg_constraint WHERE conrelid = c.oid AND conindid = x.indexrelid
                            AND contype IN ('p', 'u')), x.indexrelid)
           FROM pg_index x WHERE x.indrelid = c.oid
             AND CASE c.relreplident WHEN 'i' THEN x.indisreplident ELSE x.indisprimary END LIMIT 1), ' ',
          (SELECT string_agg(i.inhrelid || ':' || i.xmin, ',' ORDER BY i.inhrelid)
           FROM pg_partition_ancestors(c.oid) JOIN pg_inherits i ON i.inhrelid = relid), ' ',
          -- ATTACH PARTITION, after which changes are published as the root's, alters every column.
          (SELECT xmin FROM pg_attribute WHERE pub.pubviaroot AND attrelid = c.oid AND attnum > 0
             AND NOT attisdropped ORDER BY attnum LIMIT 1)) OFFSET 0) f(fingerprint)
      JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
      WHERE c.oid = ANY (?::bigint[]::oid[]) ORDER BY c.oid, a.attnum""";

  private final Connection connection;
  private final String publication;

  SourceCatalog(Connection connection, String publication) {
    this.connection = connection;
    this.publication = publication;
  }

  /** Throws unless the publication exists, and has every kind of change. */
  void checkPublication() throws SQLException {
    List<Boolean> rows =
        queryRows(
            connection,
            "SELECT pubinsert AND pubupdate AND pubdelete AND pubtruncate FROM pg_publication WHERE pubname = ?",
            row -> row.getBoolean(1),
            publication);
    if (rows.isEmpty()) {
      throw new SourceStoppedException("publication \"" + publication + "\" does not exist");
    } else if (!rows.getFirst()) {
      throw new SourceStoppedException(
          "publication \"" + publication + "\" must publish insert, update, delete and truncate");
    }
  }

  /** Returns the schemas by oid. A dropped table has none. */
  Map<Long, ExternalSchema> readSchemas(Collection<Long> oids) throws SQLException {
    Map<Long, ExternalSchema> schemas = new HashMap<>();
    Set<Long> mutableTypeOids = new HashSet<>();
    queryRows(
        connection,
        SCHEMA_QUERY,
        row -> {
          ExternalSchema schema = schemas.get(row.getLong(1));
          if (schema == null) {
            schema =
                new ExternalSchema(
                    row.getLong(1),
                    row.getString(2),
                    row.getLong(3),
                    row.getString(4),
                    new ArrayList<>(),
                    readTexts(row, 5),
                    row.getString(13),
                    row.getLong(14),
                    row.getBoolean(15));
            schemas.put(schema.oid(), schema);
          }
          List<String> labelVersions = readTexts(row, 18);
          if (row.getBoolean(16) && labelVersions.isEmpty()) {
            mutableTypeOids.add(row.getLong(8));
          }
          return schema
              .columns()
              .add(
                  new ExternalSchema.Column(
                      row.getString(6),
                      row.getInt(7),
                      row.getLong(8),
                      row.getInt(9),
                      row.getString(10),
                      row.getBoolean(11),
                      readTexts(row, 12),
                      /* typeFingerprint= */ null,
                      row.getInt(17),
                      labelVersions));
        },
        publication,
        publication,
        SourceDatabase.formatArray(oids));
    Map<Long, String> types = TypeFingerprints.readFingerprints(connection, mutableTypeOids);
    schemas.replaceAll(
        (_, schema) ->
            schema.withColumns(
                schema.columns().stream()
                    .map(column -> column.withTypeFingerprint(types.get(column.typeOid())))
                    .toList()));
    return schemas;
  }

  /** Returns 0 unless a table has {@code name}, which is that of an {@link ExternalSchema}. */
  long findTableOid(String name) throws SQLException {
    return queryRows(
            connection,
            """
            SELECT max(c.oid::bigint) FROM parse_ident(?) given(parts), pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
            WHERE n.nspname = parts[1]::name AND c.relname = parts[2]::name AND c.relkind IN ('r', 'p')""",
            row -> row.getLong(1),
            name)
        .getFirst();
  }

  /**
   * Returns those of the committed {@code xids} whose changes of the catalog no query sees yet.
   * PostgreSQL sends a transaction before it waits for a synchronous standby.
   */
  List<Integer> selectInvisibleXids(List<Integer> xids) throws SQLException {
    if (xids.isEmpty()) {
      return List.of();
    }
    // The snapshot's xmax, and then its open transactions. The stream has only their lower 32 bits.
    List<Integer> numbers =
        queryRows(
            connection,
            """
            SELECT unnest(pg_snapshot_xmax(s) || ARRAY(SELECT pg_snapshot_xip(s)))::text::bigint
            FROM pg_current_snapshot() s""",
            row -> (int) row.getLong(1));
    int firstFutureXid = numbers.getFirst();
    Set<Integer> openXids = Set.copyOf(numbers);
    return xids.stream()
        .filter(xid -> xid - firstFutureXid >= 0 || openXids.contains(xid))
        .toList();
  }

  /** Returns a position that follows every transaction whose changes a query has seen. */
  long readLogEnd() throws SQLException {
    return queryRows(
            connection,
            "SELECT pg_current_wal_insert_lsn()::text",
            row -> SlotPosition.parseLsn(row.getString(1)))
        .getFirst();
  }

  /** Returns whether the server's commits can wait for a confirmation from a source. */
  boolean canBeSynchronousStandby() throws SQLException {
    return queryRows(
            connection,
            """
            SELECT names LIKE '%*%' OR strpos(lower(names), lower(current_setting('application_name'))) > 0
            FROM current_setting('synchronous_standby_names') names""",
            row -> row.getBoolean(1))
        .getFirst();
  }

  /** Returns the start time of the server's process. Throws while the server is a standby. */
  long readStartMicros() throws SQLException {
    return queryRows(
            connection,
            "SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::bigint WHERE NOT pg_is_in_recovery()",
            row -> row.getLong(1))
        .stream()
        .findFirst()
        .orElseThrow(
            () -> new SQLException("the server is a standby, and a source needs the primary"));
  }

  private static List<String> readTexts(ResultSet row, int column) throws SQLException {
    return List.of((String[]) row.getArray(column).getArray());
  }

  /**
   * Returns the schema of a table whose rows and changes the publication has all, with only the
   * published columns. A name without a schema is in {@code public}.
   */
  ExternalSchema readPublishedTable(String name) throws SQLException {
    record Found(
        long oid,
        String kind,
        boolean hasFullIdentity,
        boolean isPublished,
        boolean hasFilter,
        List<String> columnNames) {}
    List<Found> rows =
        queryRows(
            connection,
            """
        SELECT c.oid::bigint, c.relkind, c.relreplident = 'f', t.tablename IS NOT NULL, t.rowfilter IS NOT NULL,
              coalesce(t.attnames::text[], '{}')
        FROM parse_ident(?) given(parts), pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
        LEFT JOIN pg_publication_tables t ON t.pubname = ? AND t.schemaname = n.nspname AND t.tablename = c.relname
        WHERE parts IN (ARRAY[n.nspname, c.relname]::text[], CASE WHEN n.nspname = 'public' THEN ARRAY[c.relname::text] END)""",
            row ->
                new Found(
                    row.getLong(1),
                    row.getString(2),
                    row.getBoolean(3),
                    row.getBoolean(4),
                    row.getBoolean(5),
                    readTexts(row, 6)),
            name,
            publication);
    ExternalSchema schema =
        rows.isEmpty()
            ? null
            : readSchemas(List.of(rows.getFirst().oid())).get(rows.getFirst().oid());
    if (schema == null) {
      throw new TermflowException(
          SqlState.UNDEFINED_TABLE, "table " + name + " does not exist in PostgreSQL");
    }
    Found found = rows.getFirst();
    if (found.kind().equals("p")) {
      throw new TermflowException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s is partitioned, and PostgreSQL publishes no rows when a partition is attached, detached or dropped; replicate its partitions, and combine them with UNION ALL"
              .formatted(schema.name()));
    } else if (!found.isPublished()) {
      throw new TableStoppedException(
          schema.name() + " is not in publication \"" + publication + "\"");
    } else if (found.hasFilter()) {
      throw new TermflowException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the publication has a row filter for "
              + schema.name()
              + "; filter the rows in a view instead");
    } else if (schema.keyNames().isEmpty() && found.hasFullIdentity()) {
      throw new TermflowException(
          SqlState.FEATURE_NOT_SUPPORTED,
          schema.name()
              + " has REPLICA IDENTITY FULL, so it needs a primary key that is not deferrable; add one, or set REPLICA IDENTITY USING INDEX");
    }
    return schema.filterColumns(
        column -> !column.isGenerated() && found.columnNames().contains(column.name()));
  }

  /** Returns the type that stores the column's values. A type that is unknown here becomes text. */
  DataType inferType(ExternalSchema.Column column) throws SQLException {
    return inferType(column.typeOid(), column.typeModifier());
  }

  private DataType inferType(long typeOid, int modifier) throws SQLException {
    String shapeName = findShapeName(typeOid);
    for (TypeKind kind : TypeKind.values()) {
      if (kind.getElementKind().isShape()
          ? kind.getSqlName().equals(shapeName)
          : kind.getOid() == typeOid) {
        DataType type = DataType.fromModifier(kind, modifier);
        return ColumnMapping.hasSupportedModifier(type) ? type : DataType.of(kind);
      }
    }
    record BaseType(long oid, int modifier) {}
    List<BaseType> domain =
        queryRows(
            connection,
            "SELECT typbasetype::bigint, typtypmod FROM pg_type WHERE oid = ?::bigint::oid AND typtype = 'd'",
            row -> new BaseType(row.getLong(1), row.getInt(2)),
            typeOid);
    return domain.isEmpty()
        ? DataType.TEXT
        : inferType(domain.getFirst().oid(), domain.getFirst().modifier());
  }

  /** PostGIS's types get their OIDs when it is installed. Returns null for any other type. */
  private @Nullable String findShapeName(long typeOid) throws SQLException {
    List<String> names =
        typeOid < FIRST_USER_OID
            ? List.of()
            : queryRows(
                connection,
                "SELECT typname || CASE WHEN oid = given THEN '' ELSE '[]' END"
                    + " FROM pg_type, (SELECT ?::bigint::oid AS given) g"
                    + " WHERE given IN (oid, typarray) AND typtype = 'b'"
                    + " AND typname IN ('geometry', 'geography')",
                row -> row.getString(1),
                typeOid);
    return names.isEmpty() ? null : names.getFirst();
  }
}
