package io.termflow.frontend.compatibility;

import static io.termflow.frontend.compatibility.ClientQueries.createRule;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The rules of {@link ClientQueries} for psycopg, SQLAlchemy, asyncpg and ADBC. */
final class PythonClientQueries {
  /** Its parameter has the type oid[], for which asyncpg needs no further lookup. */
  static final String ASYNCPG_TYPE_QUERY = "WITH RECURSIVE typeinfo_tree(";

  /** The end of SQLAlchemy's queries by relation; the group selects the relations. */
  private static final String RELATION_FILTER =
      " (JOIN pg_catalog.pg_namespace ON pg_catalog.pg_namespace.oid = pg_catalog.pg_class.relnamespace WHERE .*?)(?: ORDER BY .*)?";

  private static final Pattern PARAMETER = Pattern.compile("\\$\\d+");

  static final List<ClientQueries.Rule> RULES =
      List.of(
          // psycopg: TypeInfo.fetch.
          createRule(
              "SELECT typname AS name, oid, typarray AS array_oid, oid::regtype::text AS regtype, typdelim AS delimiter FROM pg_type t WHERE t.oid = .*",
              _ ->
                  "SELECT typname AS name, oid, typarray AS array_oid, typname AS regtype, typdelim AS delimiter FROM pg_type WHERE typname = $1"),
          // SQLAlchemy: columns; domains, enums and indexes; keys; other constraints; comments.
          createParameterRule(
              "SELECT pg_catalog.pg_attribute.attname AS name, pg_catalog.format_type.*"
                  + RELATION_FILTER,
              match ->
                  "SELECT column_name AS name, data_type AS format_type, column_default AS \"default\", is_not_null AS not_null, relname AS table_name, col_description(relation_oid, ordinal_position) AS comment, '' AS generated, NULL::text AS identity_options"
                      + (match.group().contains(" AS collation ")
                          ? ", NULL::text AS collation"
                          : "")
                      + " FROM pg_catalog.pg_class JOIN termflow.columns ON relation_oid = pg_class.oid "
                      + match.group(1)
                      + " ORDER BY relname, ordinal_position"),
          createParameterRule(
              "SELECT pg_catalog.pg_type.typname AS name, .* AS (?:domain_constraints|lbl_agg) ON .*|SELECT pg_catalog.pg_index.indrelid, .* AS idx_cols ON .*",
              _ -> ClientQueries.NO_ROWS),
          createParameterRule(
              "SELECT attr.conrelid, array_agg\\(.* WHERE pg_catalog.pg_constraint.contype = (\\S+) AND pg_catalog.pg_constraint.conrelid IN (\\([^()]*\\)).*",
              match ->
                  "SELECT relation_oid AS conrelid, ('[' || string_agg(to_jsonb(column_name)::text, ',' ORDER BY key_position) || ']')::jsonb AS cols, relation_name || '_pkey' AS conname, NULL::text AS description, count(*) AS indnkeyatts, false AS indnullsnotdistinct FROM termflow.columns WHERE key_position IS NOT NULL AND 'p' = "
                      + match.group(1)
                      + " AND relation_oid IN "
                      + match.group(2)
                      + " GROUP BY relation_oid, relation_name ORDER BY 1"),
          createParameterRule(
              "SELECT pg_catalog.pg_class.relname, pg_catalog.pg_constraint.conname, CASE .*"
                  + RELATION_FILTER,
              match ->
                  "SELECT relname, NULL::text AS conname, NULL::text AS anon_1, "
                      + (match.group().contains("nsp_ref") ? "NULL::text AS nspname, " : "")
                      + "NULL::text AS description FROM pg_catalog.pg_class "
                      + match.group(1)
                      + " ORDER BY 1"),
          createParameterRule(
              "SELECT pg_catalog.pg_class.relname, pg_catalog.pg_description.description FROM .*"
                  + RELATION_FILTER,
              match ->
                  "SELECT relname, obj_description(pg_class.oid) AS description FROM pg_catalog.pg_class "
                      + match.group(1)),
          // SQLAlchemy 2.1: table options; index access methods and operator classes.
          createParameterRule(
              "SELECT pg_catalog.pg_class.oid, pg_catalog.pg_class.relname, pg_catalog.pg_class.reloptions, .* AS access_method_name, .*"
                  + RELATION_FILTER,
              match ->
                  "SELECT pg_class.oid, relname, NULL::text AS reloptions, NULL::text AS relhasoids, NULL::text AS access_method_name, NULL::text AS tablespace_name, NULL::text AS parent_table_names FROM pg_catalog.pg_class "
                      + match.group(1)),
          createRule(
              "SELECT pg_catalog.pg_am.oid, pg_catalog.pg_am.amname FROM pg_catalog.pg_am(.*)",
              match ->
                  "SELECT * FROM (SELECT 403 AS oid, 'btree' AS amname) pg_am"
                      + match.group(1).replace("pg_catalog.", "")),
          createRule(
              "SELECT pg_catalog.pg_opclass.oid, pg_catalog.pg_opclass.opcname FROM pg_catalog.pg_opclass WHERE NOT pg_catalog.pg_opclass.opcdefault",
              ClientQueries.NO_ROWS),
          // asyncpg: before each type query. An error would abort the transaction block.
          createRule(
              "SELECT current_setting\\('jit'\\) AS cur, set_config\\('jit', 'off', false\\) AS new",
              "SELECT 'off' AS cur, 'off' AS new"),
          // asyncpg: the element types of arrays. It indexes the type "char" as bytes.
          createRule(
              Pattern.quote(ASYNCPG_TYPE_QUERY) + ".* AS range_subtype_name FROM typeinfo_tree .*",
              _ ->
                  "SELECT oid, 'pg_catalog' AS ns, typname AS name, 'b'::bytea AS kind, NULL::bigint AS basetype, typelem AS elemtype, ','::bytea AS elemdelim, NULL::bigint AS range_subtype, NULL::text AS attrtypoids, NULL::text AS attrnames, 0 AS depth, NULL::text AS basetype_name, substr(typname, 2) AS elemtype_name, NULL::text AS range_subtype_name FROM pg_type WHERE oid = ANY($1)"),
          // ADBC: the types, which it identifies by the names of their receive functions.
          createRule(
              "SELECT oid, typname, typreceive, (typbasetype(?:, typrelid|, typarray)+) FROM pg_catalog.pg_type WHERE .*'array_recv'.*",
              "SELECT oid, typname, typreceive, $1 FROM pg_type WHERE typelem = 0"));

  private PythonClientQueries() {}

  /** Creates a rule whose query still accepts the parameters that {@code rewriter} omits. */
  private static ClientQueries.Rule createParameterRule(
      String pattern, Function<Matcher, String> rewriter) {
    return createRule(
        pattern,
        match -> {
          String query = rewriter.apply(match);
          Set<String> omitted = findParameters(match.group());
          omitted.removeAll(findParameters(query));
          return omitted.stream()
              .map(parameter -> ", " + parameter + "::text")
              .collect(
                  Collectors.joining("", "WITH omitted_parameters AS (SELECT 0", ") " + query));
        });
  }

  private static Set<String> findParameters(String query) {
    return PARAMETER
        .matcher(query)
        .results()
        .map(MatchResult::group)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
