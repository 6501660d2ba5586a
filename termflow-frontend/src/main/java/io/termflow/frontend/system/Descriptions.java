package io.termflow.frontend.system;

import static java.util.Objects.requireNonNull;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.function.CastContext;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.Expression;
import io.termflow.protocol.model.Relation;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The comments of relations and columns, as pg_description and its functions show them. */
public final class Descriptions {
  /** {@code columnNumber} is 0 for the relation itself. */
  private record Description(long oid, int columnNumber, String text) {}

  static final SystemTable TABLE =
      SystemTable.define(
          "pg_catalog",
          "pg_description",
          "objoid bigint, classoid bigint, objsubid integer, description",
          snapshot -> {
            long classOid =
                SystemTables.getOid(
                    requireNonNull(SystemTables.findRelation("pg_catalog", "pg_class")).id());
            return listDescriptions(snapshot.getRelations()).stream()
                .map(
                    entry ->
                        SystemTable.createRow(
                            entry.oid(), classOid, entry.columnNumber(), entry.text()));
          });

  private Descriptions() {}

  /** Returns an expression that looks up the comment in a jsonb object of all comments. */
  public static Expression createLookup(
      List<Relation> relations, Expression oid, Expression columnNumber) {
    Map<String, String> comments = new HashMap<>();
    listDescriptions(relations)
        .forEach(entry -> comments.put(entry.oid() + "." + entry.columnNumber(), entry.text()));
    FunctionResolver resolver = new FunctionResolver(ZoneOffset.UTC);
    return Lookups.createTextLookup(
        resolver.resolveCall(
            "concat",
            resolver.coerceTo(oid, DataType.BIGINT, CastContext.IMPLICIT),
            Expressions.createText("."),
            resolver.coerceTo(columnNumber, DataType.INTEGER, CastContext.IMPLICIT)),
        comments);
  }

  private static List<Description> listDescriptions(List<Relation> relations) {
    List<Description> descriptions = new ArrayList<>();
    for (Relation relation : relations) {
      for (int number = 0; number <= relation.columns().size(); number++) {
        String text =
            number == 0 ? relation.comment() : relation.columns().get(number - 1).comment();
        if (text != null) {
          descriptions.add(new Description(SystemTables.getOid(relation.id()), number, text));
        }
      }
    }
    return descriptions;
  }
}
