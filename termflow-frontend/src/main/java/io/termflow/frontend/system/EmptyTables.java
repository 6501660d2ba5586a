package io.termflow.frontend.system;

import java.util.List;
import java.util.stream.Stream;

/** The catalogs of kinds of objects that Termflow does not have. */
final class EmptyTables {
  static final List<SystemTable> TABLES =
      List.of(
          define(
              "pg_catalog",
              "pg_enum",
              "oid bigint, enumtypid bigint, enumsortorder real, enumlabel"),
          define(
              "pg_catalog",
              "pg_inherits",
              "inhrelid bigint, inhparent bigint, inhseqno integer, inhdetachpending boolean"),
          define(
              "pg_catalog",
              "pg_foreign_table",
              "ftrelid bigint, ftserver bigint, ftoptions text_array"),
          define(
              "pg_catalog",
              "pg_tablespace",
              "oid bigint, spcname, spcowner bigint, spcacl text_array, spcoptions text_array"),
          define("pg_catalog", "pg_shdescription", "objoid bigint, classoid bigint, description"),
          define(
              "pg_catalog",
              "pg_collation",
              "oid bigint, collname, collnamespace bigint, collowner bigint, collprovider, collisdeterministic boolean, collencoding integer, collcollate, collctype, colliculocale, collversion"),
          define(
              "pg_catalog",
              "pg_sequence",
              "seqrelid bigint, seqtypid bigint, seqstart bigint, seqincrement bigint, seqmax bigint, seqmin bigint, seqcache bigint, seqcycle boolean"),
          define(
              "pg_catalog",
              "pg_policy",
              "oid bigint, polname, polrelid bigint, polcmd, polpermissive boolean, polroles bigint_array, polqual, polwithcheck"),
          define(
              "pg_catalog",
              "pg_trigger",
              "oid bigint, tgrelid bigint, tgparentid bigint, tgname, tgfoid bigint, tgtype smallint, tgenabled, tgisinternal boolean, tgconstrrelid bigint, tgconstrindid bigint, tgconstraint bigint, tgdeferrable boolean, tginitdeferred boolean, tgnargs smallint, tgattr smallint_array, tgargs bytea, tgqual, tgoldtable, tgnewtable"),
          define(
              "information_schema",
              "sequences",
              "sequence_catalog, sequence_schema, sequence_name, data_type, numeric_precision integer, numeric_precision_radix integer, numeric_scale integer, start_value, minimum_value, maximum_value, increment, cycle_option"),
          define(
              "information_schema",
              "referential_constraints",
              "constraint_catalog, constraint_schema, constraint_name, unique_constraint_catalog, unique_constraint_schema, unique_constraint_name, match_option, update_rule, delete_rule"));

  private EmptyTables() {}

  private static SystemTable define(String schema, String name, String columns) {
    return SystemTable.define(schema, name, columns, _ -> Stream.of());
  }
}
