package io.termflow.frontend.system;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.function.CastContext;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.Json;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Expressions that look up a value among constants from the catalog. */
public final class Lookups {
  private static final FunctionResolver RESOLVER = new FunctionResolver(ZoneOffset.UTC);

  private Lookups() {}

  /** Returns the entry of {@code values} for the text of {@code key}, or NULL. */
  static Expression createTextLookup(Expression key, Map<String, String> values) {
    Json.JsonObject object = new Json.JsonObject();
    values.forEach((name, value) -> object.members().put(name, new Json.JsonString(value)));
    return RESOLVER.resolveCall(
        "->>",
        new Expression.Literal(Value.of(Json.format(object)), DataType.JSONB),
        RESOLVER.resolveCast(key, DataType.TEXT));
  }

  /** Returns the entry of {@code oidsByName} for {@code name}. A missing one fails the cast. */
  public static Expression createOidLookup(Expression name, Map<String, String> oidsByName) {
    Expression text = RESOLVER.resolveCast(name, DataType.TEXT);
    Expression oid = createTextLookup(text, oidsByName);
    return RESOLVER.resolveCast(
        RESOLVER.resolveCall(
            "coalesce",
            oid,
            RESOLVER.resolveCall("||", Expressions.createText("no relation has the name "), text)),
        DataType.BIGINT);
  }

  /** Returns whether the integer {@code key} is one of {@code members}, or NULL if it is NULL. */
  public static Expression createMembership(Expression key, List<Long> members) {
    // IN needs an element.
    return RESOLVER.resolveCall(
        Expressions.IN,
        Stream.concat(
                Stream.of(
                    RESOLVER.coerceTo(key, DataType.BIGINT, CastContext.IMPLICIT),
                    Expressions.createBigint(-1)),
                members.stream().map(Expressions::createBigint))
            .toList());
  }
}
