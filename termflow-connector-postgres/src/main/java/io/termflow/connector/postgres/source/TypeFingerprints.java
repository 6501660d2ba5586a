package io.termflow.connector.postgres.source;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** Summarizes the parts of PostgreSQL's catalog that determine the text of a type's values. */
final class TypeFingerprints {
  /**
   * Follows domains, arrays, composites and ranges. The text of a reg* value is an object's name.
   */
  private static final String QUERY =
      """
      WITH RECURSIVE used(root, oid) AS (
        SELECT oid, oid FROM unnest(?::bigint[]::oid[]) oid
        UNION SELECT root, part.oid FROM used JOIN pg_type t USING (oid), LATERAL (
          SELECT t.typbasetype UNION ALL SELECT t.typelem
          UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
          UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) part(oid))
      SELECT root::bigint, encode(sha256(textsend(string_agg(concat_ws(' ', t.oid, t.typoutput::oid,
        (SELECT string_agg(e.oid || ':' || e.xmin, ',' ORDER BY e.oid) FROM pg_enum e WHERE enumtypid = t.oid),
        (SELECT string_agg(attnum || ':' || atttypid, ',' ORDER BY attnum) FROM pg_attribute WHERE attrelid = t.typrelid),
        (SELECT string_agg(oid || ':' || name, ',' ORDER BY oid) FROM (
          SELECT oid, oid::regclass::text FROM pg_class
            WHERE t.typname = 'regclass' AND relpersistence <> 't' AND relkind <> 't'
          UNION ALL SELECT oid, oid::regtype::text FROM pg_type WHERE t.typname = 'regtype'
          UNION ALL SELECT oid, oid::regprocedure::text FROM pg_proc WHERE t.typname IN ('regproc', 'regprocedure')
          UNION ALL SELECT oid, oid::regoperator::text FROM pg_operator WHERE t.typname IN ('regoper', 'regoperator')
          UNION ALL SELECT oid, oid::regconfig::text FROM pg_ts_config WHERE t.typname = 'regconfig'
          UNION ALL SELECT oid, oid::regdictionary::text FROM pg_ts_dict WHERE t.typname = 'regdictionary'
          UNION ALL SELECT oid, oid::regcollation::text FROM pg_collation WHERE t.typname = 'regcollation'
          UNION ALL SELECT oid, nspname FROM pg_namespace WHERE t.typname = 'regnamespace'
          UNION ALL SELECT oid, rolname FROM pg_roles WHERE t.typname IN ('regrole', 'aclitem')) objects(oid, name)
         WHERE oid >= 16384 OR t.typname IN ('regnamespace', 'regrole', 'aclitem'))
        ), ';' ORDER BY t.oid))), 'base64')
      FROM used JOIN pg_type t USING (oid) GROUP BY root""";

  private TypeFingerprints() {}

  /** Returns the fingerprint of each of {@code typeOids} that exists. */
  static Map<Long, String> readFingerprints(Connection connection, Collection<Long> typeOids)
      throws SQLException {
    Map<Long, String> fingerprints = new HashMap<>();
    if (!typeOids.isEmpty()) {
      SourceDatabase.queryRows(
              connection,
              QUERY,
              row -> Map.entry(row.getLong(1), row.getString(2)),
              SourceDatabase.formatArray(typeOids))
          .forEach(entry -> fingerprints.put(entry.getKey(), entry.getValue()));
    }
    return fingerprints;
  }
}
