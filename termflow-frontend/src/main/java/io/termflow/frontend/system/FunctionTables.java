package io.termflow.frontend.system;

import static io.termflow.frontend.system.SystemTable.createRow;
import static java.util.Objects.requireNonNull;

import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.Acl;
import io.termflow.protocol.model.FunctionSignature;
import io.termflow.protocol.model.ObjectKind;
import io.termflow.protocol.model.Relation;
import java.util.List;
import java.util.stream.Collectors;

/** The system table of the SQL functions. It omits the built-in ones. */
final class FunctionTables {
  static final List<SystemTable> TABLES =
      List.of(
          SystemTable.define(
              "pg_catalog",
              "pg_proc",
              "oid bigint, proname, pronamespace bigint, proowner bigint, prokind, prosecdef boolean, proisstrict boolean, proretset boolean, provolatile, pronargs smallint, pronargdefaults smallint, prorettype bigint, proargtypes, prosrc, proacl text_array",
              snapshot ->
                  snapshot
                      .streamFunctions()
                      .filter(function -> !function.isReplacement())
                      .map(
                          function ->
                              describeFunction(
                                  (Relation.PlainView) function, snapshot.getAccess()))));

  private static final int RECORD_OID = 2249;

  private FunctionTables() {}

  private static List<?> describeFunction(Relation.PlainView function, AccessCatalog access) {
    FunctionSignature signature = requireNonNull(function.signature());
    Acl acl = function.getAccess().acl();
    return createRow(
        SystemTables.getOid(function.id()),
        signature.findFunctionName(function.getLocalName()),
        AccessTables.findSchemaOid(function.getSchemaName(), access),
        AccessTables.findOwnerOid(acl, access),
        "f",
        false,
        signature.isStrict(),
        signature.returnsSet(),
        switch (signature.volatility()) {
          case IMMUTABLE -> "i";
          case STABLE -> "s";
          case VOLATILE -> "v";
        },
        signature.parameters().size(),
        signature.parameters().stream()
            .filter(parameter -> parameter.defaultText() != null)
            .count(),
        signature.resultTypes().size() > 1
            ? RECORD_OID
            : PostgresTypes.getOid(signature.resultTypes().getFirst()),
        signature.listParameterTypes().stream()
            .map(type -> String.valueOf(PostgresTypes.getOid(type)))
            .collect(Collectors.joining(" ")),
        function.query(),
        AccessTables.formatAcl(acl, ObjectKind.FUNCTION, access));
  }
}
