package io.termflow.frontend.system;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.frontend.query.BatchSource;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Completes the catalog tables with the columns of PostgreSQL 15 that have one value in every row
 * here, mostly because they describe a feature that Termflow lacks. Tools select them regardless.
 */
final class ConstantColumns {
  /** As for {@link SystemTable#define}, with a value after "=". Without one, it is NULL. */
  private static final Map<String, String> COLUMNS_BY_TABLE =
      Map.ofEntries(
          Map.entry(
              "pg_catalog.pg_class",
              "reltype bigint=0, reloftype bigint=0, relfilenode bigint=0, reltablespace bigint=0, relpages integer=0, reltuples real, relallvisible integer=0, reltoastrelid bigint=0, relisshared boolean=false, relchecks smallint=0, relhasrules boolean=false, relhastriggers boolean=false, relhassubclass boolean=false, relrowsecurity boolean=false, relforcerowsecurity boolean=false, relispopulated boolean=true, relreplident=d, relrewrite bigint=0, relfrozenxid bigint=0, relminmxid bigint=0, reloptions text_array, relpartbound"),
          Map.entry(
              "pg_catalog.pg_attribute",
              "attstattarget integer=-1, attndims integer=0, attcacheoff integer=-1, attbyval boolean=false, attalign=i, attstorage=p, attcompression=, atthasmissing boolean=false, attislocal boolean=true, attinhcount integer=0, attcollation bigint=0, attacl text_array, attoptions text_array, attfdwoptions text_array, attmissingval"),
          Map.entry(
              "pg_catalog.pg_type",
              "typowner bigint, typbyval boolean=false, typispreferred boolean=false, typisdefined boolean=true, typsubscript, typoutput, typsend, typmodin, typmodout, typanalyze, typalign=i, typstorage=p, typnotnull boolean=false, typtypmod integer=-1, typndims integer=0, typcollation bigint=0, typdefaultbin, typdefault, typacl text_array"),
          Map.entry(
              "pg_catalog.pg_database",
              "encoding integer=6, datlocprovider=c, datconnlimit integer=-1, datfrozenxid bigint=0, datminmxid bigint=0, dattablespace bigint=0, daticulocale, datcollversion"),
          Map.entry(
              "pg_catalog.pg_constraint",
              "condeferrable boolean=false, condeferred boolean=false, convalidated boolean=true, contypid bigint=0, conindid bigint=0, conparentid bigint=0, confrelid bigint=0, confupdtype, confdeltype, confmatchtype, conislocal boolean=true, coninhcount integer=0, connoinherit boolean=true, confkey smallint_array, conpfeqop bigint_array, conppeqop bigint_array, conffeqop bigint_array, confdelsetcols smallint_array, conexclop bigint_array, conbin"),
          Map.entry(
              "pg_catalog.pg_proc",
              "prolang bigint=14, procost real, prorows real, provariadic bigint=0, prosupport, proleakproof boolean=false, proparallel=u, proallargtypes bigint_array, proargmodes text_array, proargnames text_array, proargdefaults, protrftypes bigint_array, probin, prosqlbody, proconfig text_array"),
          Map.entry(
              "pg_catalog.pg_settings",
              "unit, category, short_desc, extra_desc, context, vartype, source, min_val, max_val, enumvals text_array, boot_val, reset_val, sourcefile, sourceline integer, pending_restart boolean=false"),
          Map.entry(
              "pg_catalog.pg_extension",
              "extowner bigint, extnamespace bigint, extrelocatable boolean=false, extconfig bigint_array, extcondition text_array"),
          Map.entry(
              "pg_catalog.pg_tables",
              "tablespace, hasindexes boolean, hasrules boolean=false, hastriggers boolean=false, rowsecurity boolean=false"),
          Map.entry(
              "pg_catalog.pg_matviews", "tablespace, hasindexes boolean, ispopulated boolean=true"),
          Map.entry("pg_catalog.pg_auth_members", "grantor bigint"),
          Map.entry("pg_catalog.pg_default_acl", "oid bigint"),
          Map.entry(
              "information_schema.schemata",
              "default_character_set_catalog, default_character_set_schema, default_character_set_name, sql_path"),
          Map.entry("pg_catalog.pg_indexes", "tablespace"),
          Map.entry("pg_catalog.pg_am", "amhandler, amtype"),
          Map.entry(
              "pg_catalog.pg_range",
              "rngcollation bigint, rngsubopc bigint, rngcanonical, rngsubdiff"),
          Map.entry(
              "pg_catalog.pg_stat_user_tables",
              "seq_scan bigint, seq_tup_read bigint, idx_scan bigint, idx_tup_fetch bigint, n_tup_ins bigint, n_tup_upd bigint, n_tup_del bigint, n_tup_hot_upd bigint, n_live_tup bigint, n_dead_tup bigint, n_mod_since_analyze bigint, n_ins_since_vacuum bigint, last_vacuum timestamptz, last_autovacuum timestamptz, last_analyze timestamptz, last_autoanalyze timestamptz, vacuum_count bigint=0, autovacuum_count bigint=0, analyze_count bigint=0, autoanalyze_count bigint=0"),
          Map.entry(
              "information_schema.tables",
              "self_referencing_column_name, reference_generation, user_defined_type_catalog, user_defined_type_schema, user_defined_type_name, is_insertable_into, is_typed=NO, commit_action"),
          Map.entry(
              "information_schema.columns",
              "character_octet_length integer, numeric_precision_radix integer, datetime_precision integer, interval_type, interval_precision integer, character_set_catalog, character_set_schema, character_set_name, collation_catalog, collation_schema, collation_name, domain_catalog, domain_schema, domain_name, udt_catalog=termflow, udt_schema=pg_catalog, scope_catalog, scope_schema, scope_name, maximum_cardinality integer, dtd_identifier, is_self_referencing=NO, is_identity=NO, identity_generation, identity_start, identity_increment, identity_maximum, identity_minimum, identity_cycle=NO, generation_expression, is_updatable"),
          Map.entry(
              "information_schema.table_constraints",
              "constraint_type=PRIMARY KEY, is_deferrable=NO, initially_deferred=NO, enforced=YES, nulls_distinct"),
          Map.entry(
              "information_schema.key_column_usage", "position_in_unique_constraint integer"));

  private ConstantColumns() {}

  static SystemTable completeTable(SystemTable table) {
    String specification = COLUMNS_BY_TABLE.get(table.schema() + "." + table.name());
    if (specification == null) {
      return table;
    }
    List<Relation.ColumnDefinition> columns = new ArrayList<>();
    List<Value> values = new ArrayList<>();
    for (String item : specification.split(", ", -1)) {
      String[] parts = item.split("=", 2);
      Relation.ColumnDefinition column = SystemTable.parseColumns(parts[0]).getFirst();
      columns.add(column);
      values.add(
          parts.length == 1
              ? Value.NULL
              : switch (column.type().kind()) {
                case TEXT -> Value.of(parts[1]);
                case BOOLEAN -> Value.of(Boolean.parseBoolean(parts[1]));
                default -> Value.of(Long.parseLong(parts[1]));
              });
    }
    return new SystemTable(
        table.schema(),
        table.name(),
        Stream.concat(table.columns().stream(), columns.stream()).toList(),
        snapshot -> {
          BatchSource source = table.sourceFactory().apply(snapshot);
          return () ->
              source.readBatch() instanceof Batch batch
                  ? appendValues(batch, columns, values)
                  : null;
        });
  }

  private static Batch appendValues(
      Batch batch, List<Relation.ColumnDefinition> columns, List<Value> values) {
    List<Vector> vectors = new ArrayList<>(batch.columns());
    vectors.addAll(
        Batch.fromRows(
                columns.stream().map(Relation.ColumnDefinition::type).toList(),
                Collections.nCopies(batch.rowCount(), values))
            .columns());
    return new Batch(batch.rowCount(), vectors, batch.weights());
  }
}
