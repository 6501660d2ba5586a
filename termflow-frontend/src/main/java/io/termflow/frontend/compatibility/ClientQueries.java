package io.termflow.frontend.compatibility;

import io.termflow.frontend.system.PostgresTypes;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Recognizes the catalog queries of psql, pgJDBC and Grafana that need arrays, reg* types or
 * catalogs that Termflow lacks, and replaces them by equivalent queries on its system tables. Any
 * other text is left unchanged.
 */
public final class ClientQueries {
  private static final int MAX_QUERY_LENGTH = 16_384;
  private static final String OID = "'(\\d+)'";
  private static final String STRING = "('(?:[^']|'')*+')";
  static final String NO_ROWS = "SELECT 1 WHERE false";

  /** The pattern matches a whole query, in which each run of white space is one space. */
  record Rule(Pattern pattern, Function<Matcher, String> rewriter) {}

  private static final List<Rule> RULES =
      List.of(
          // psql: \di.
          createRule(
              "SELECT n.nspname as \"Schema\", .* c2.relname as \"Table\" FROM .* WHERE c.relkind IN \\('i','I',(?:'s',)?''\\)(.*)",
              "SELECT n.nspname AS \"Schema\", c.relname AS \"Name\", 'index' AS \"Type\", pg_get_userbyid(t.relowner) AS \"Owner\", relation_name AS \"Table\" FROM (SELECT oid, relation_name, indexname AS relname FROM termflow.relations JOIN pg_indexes ON (schemaname, tablename) = (schema_name, relation_name) UNION ALL SELECT oid, relation_name, relation_name || '_pkey' FROM termflow.relations WHERE primary_key IS NOT NULL) c JOIN pg_class t ON t.oid = c.oid JOIN pg_namespace n ON n.oid = t.relnamespace WHERE true$1"),
          // psql: \d and its variants without a name.
          createRule(
              "(SELECT n.nspname as \"Schema\", c.relname as \"Name\", .*)pg_catalog.pg_size_pretty\\(pg_catalog.pg_table_size\\(c.oid\\)\\)(.*)",
              "$1NULL::text$2"),
          createRule(
              "SELECT (d.datname as \"Name\"), .* FROM pg_catalog.pg_database d.*",
              "SELECT $1, pg_get_userbyid(datdba) AS \"Owner\", 'UTF8' AS \"Encoding\", datcollate AS \"Collate\", datctype AS \"Ctype\", array_to_string(datacl, chr(10)) AS \"Access privileges\" FROM pg_database d"),
          // psql: \dp.
          createRule(
              "(SELECT n.nspname as \"Schema\", .* AS \"Access privileges\"), .* AS \"Policies\" (FROM .*)",
              "$1, '' AS \"Column privileges\", '' AS \"Policies\" $2"),
          // psql: \d NAME.
          createRule(
              "SELECT c.relchecks, c.relkind, .* WHERE c.oid = " + OID + ";?",
              "SELECT 0, relkind, relhasindex, false, false, false, false, false, false, '', 0, '', 'p', 'd', NULL::text FROM pg_class WHERE oid = $1"),
          createRule(
              "SELECT a.attname, pg_catalog.format_type\\(a.atttypid, a.atttypmod\\), (.*) FROM pg_catalog.pg_attribute a WHERE a.attrelid = "
                  + OID
                  + " .*",
              ClientQueries::rewritePsqlColumns),
          createRule(
              "SELECT c2.relname, i.indisprimary, .* WHERE c.oid = " + OID + " .*",
              "SELECT relation_name || '_pkey', true, true, false, true, '(' || primary_key || ')', 'PRIMARY KEY (' || primary_key || ')', 'p', false, false, false, 0 FROM termflow.relations WHERE oid = $1"),
          createRule(
              "SELECT pg_catalog.pg_get_viewdef\\(" + OID + "::pg_catalog.oid, true\\);?",
              "SELECT definition FROM termflow.relations WHERE oid = $1"),
          createRule(
              "SELECT (pol.polname,|oid, stxrelid::|pubname|r.rulename,|c.oid::pg_catalog.regclass).* FROM pg_catalog.(pg_policy|pg_statistic_ext|pg_publication|pg_rewrite|pg_class c, pg_catalog.pg_inherits) .*",
              NO_ROWS),
          // pgJDBC: DatabaseMetaData.
          createRule(
              "SELECT \\* FROM \\(SELECT (?:current_database\\(\\) AS current_database, )?n.nspname,c.relname,a.attname,a.atttypid,.* AND NOT a.attisdropped(.*)",
              "SELECT * FROM (SELECT current_database() AS current_database, n.nspname, c.relname, column_name AS attname, type_oid AS atttypid, is_not_null AS attnotnull, type_modifier AS atttypmod, type_length AS attlen, -1 AS typtypmod, ordinal_position AS attnum, NULL::text AS attidentity, NULL::text AS attgenerated, column_default AS adsrc, col_description(relation_oid, ordinal_position) AS description, 0 AS typbasetype, 'b' AS typtype FROM termflow.columns JOIN pg_class c ON c.oid = relation_oid JOIN pg_namespace n ON n.oid = c.relnamespace WHERE true$1"),
          createRule(
              "SELECT result.TABLE_CAT.*_pg_expandarray.*? WHERE (?:con.contype = 'p'|true)(.*?)(?: AND i.indisprimary)? ?\\) result where .*",
              match ->
                  "SELECT current_database() AS \"TABLE_CAT\", n.nspname AS \"TABLE_SCHEM\", ct.relname AS \"TABLE_NAME\", column_name AS \"COLUMN_NAME\", key_position AS \"KEY_SEQ\", ct.relname || '_pkey' AS \"PK_NAME\""
                      + selectKeyColumns(match)),
          createRule(
              "SELECT tmp.TABLE_CAT.*_pg_expandarray\\(i.indkey\\).*? WHERE true(.*?)(?: AND i.indisunique ?)?\\) AS tmp .*",
              match ->
                  "SELECT current_database() AS \"TABLE_CAT\", n.nspname AS \"TABLE_SCHEM\", ct.relname AS \"TABLE_NAME\", false AS \"NON_UNIQUE\", NULL::text AS \"INDEX_QUALIFIER\", ct.relname || '_pkey' AS \"INDEX_NAME\", 3 AS \"TYPE\", key_position AS \"ORDINAL_POSITION\", column_name AS \"COLUMN_NAME\", NULL::text AS \"ASC_OR_DESC\", 0 AS \"CARDINALITY\", 0 AS \"PAGES\", NULL::text AS \"FILTER_CONDITION\", NULL::text AS \"REMARKS\""
                      + selectKeyColumns(match)),
          createRule(
              "SELECT .* AS \"PKTABLE_CAT\", .* AND con.contype = 'f' .*",
              "SELECT "
                  + Stream.of(
                          "PKTABLE_CAT",
                          "PKTABLE_SCHEM",
                          "PKTABLE_NAME",
                          "PKCOLUMN_NAME",
                          "FKTABLE_CAT",
                          "FKTABLE_SCHEM",
                          "FKTABLE_NAME",
                          "FKCOLUMN_NAME",
                          "KEY_SEQ",
                          "UPDATE_RULE",
                          "DELETE_RULE",
                          "FK_NAME",
                          "PK_NAME",
                          "DEFERRABILITY")
                      .map(name -> "NULL::text AS \"" + name + "\"")
                      .collect(Collectors.joining(", "))
                  + " WHERE false"),
          createRule(
              "(SELECT nspname AS \"TABLE_SCHEM\", .* FROM pg_catalog.pg_namespace WHERE) nspname <> 'pg_toast' .*'pg_toast_temp_'\\)\\)(.*)",
              "$1 true$2"),
          createRule(
              "select string_agg\\(word, ','\\) from pg_catalog.pg_get_keywords\\(\\) where word <> ALL .*",
              "SELECT 'conflict,copy,explain,flush,ilike,limit,materialized,offset,reset,show'"),
          createRule(
              "SELECT t.typlen FROM pg_catalog.pg_type t, pg_catalog.pg_namespace n WHERE .* t.typname='name' .*",
              "SELECT 64 AS typlen"),
          // Grafana: the query builder's lists of tables and columns.
          createRule(
              "(?i)SELECT (?:CASE WHEN )?quote_ident\\(table_.* AS \"table\" FROM information_schema.tables WHERE quote_ident\\(table_schema\\) NOT IN .*string_to_array.*",
              "SELECT CASE WHEN table_schema = current_schema THEN '' ELSE quote_ident(table_schema) || '.' END || quote_ident(table_name) AS \"table\" FROM information_schema.tables WHERE table_schema NOT IN ('pg_catalog', 'information_schema') ORDER BY table_schema, 1"),
          createRule(
              "(?i)SELECT quote_ident\\(column_name\\) AS \"column\", data_type AS \"type\" FROM information_schema.columns WHERE CASE WHEN array_length\\(parse_ident\\("
                  + STRING
                  + ".*",
              "SELECT quote_ident(column_name) AS \"column\", data_type AS \"type\" FROM information_schema.columns WHERE quote_ident(table_schema) || '.' || quote_ident(table_name) IN ($1, quote_ident(current_schema) || '.' || $1) ORDER BY ordinal_position"));

  private ClientQueries() {}

  /** Returns the parameter types of {@code sql}, which its replacement cannot express. */
  public static List<Integer> completeParameterOids(String sql, List<Integer> declaredOids) {
    return declaredOids.isEmpty() && sql.startsWith(PythonClientQueries.ASYNCPG_TYPE_QUERY)
        ? List.of(PostgresTypes.OID_ARRAY_OID)
        : declaredOids;
  }

  public static String rewriteQuery(String sql) {
    if (sql.length() > MAX_QUERY_LENGTH
        || !(sql.stripLeading().regionMatches(true, 0, "SELECT", 0, 6)
            || sql.startsWith(PythonClientQueries.ASYNCPG_TYPE_QUERY))
        || !(sql.contains("pg_") || sql.contains("information_schema.") || sql.contains("'jit'"))) {
      return sql;
    }
    String normalized = sql.replaceAll("\\s+", " ").strip();
    for (Rule rule : Stream.concat(RULES.stream(), PythonClientQueries.RULES.stream()).toList()) {
      Matcher match = rule.pattern().matcher(normalized);
      if (match.matches()) {
        return rule.rewriter().apply(match);
      }
    }
    return sql;
  }

  static Rule createRule(String pattern, String replacement) {
    return createRule(pattern, match -> match.replaceFirst(replacement));
  }

  static Rule createRule(String pattern, Function<Matcher, String> rewriter) {
    return new Rule(Pattern.compile(pattern), rewriter);
  }

  /** psql finds the optional columns by position, so exactly those it asks for must be present. */
  private static String rewritePsqlColumns(Matcher match) {
    String selectList = match.group(1);
    return "SELECT column_name, data_type, column_default, is_not_null, NULL::text, '', ''"
        + (selectList.contains("attstorage") ? ", 'p'" : "")
        + (selectList.contains("attcompression") ? ", ''" : "")
        + (selectList.contains("attstattarget") ? ", NULL::text" : "")
        + (selectList.contains("col_description")
            ? ", col_description(relation_oid, ordinal_position)"
            : "")
        + " FROM termflow.columns WHERE relation_oid = "
        + match.group(2)
        + " ORDER BY ordinal_position";
  }

  private static String selectKeyColumns(Matcher match) {
    return " FROM termflow.columns JOIN pg_class ct ON ct.oid = relation_oid JOIN pg_namespace n ON n.oid = ct.relnamespace WHERE key_position IS NOT NULL"
        + match.group(1)
        + " ORDER BY ct.relname, key_position";
  }
}
