package io.termflow.frontend.statement;

import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.frontend.system.PostgresTypes;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.ast.UtilityStatement;
import java.lang.ref.SoftReference;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A statement of one session, with its latest plan and what its client was told about it. */
public final class PreparedStatement {
  private static final Pattern NEGATIVE_INTEGER = Pattern.compile("-\\d+");

  public final StatementCache.ParsedStatement parsed;

  /** UNKNOWN is inferred. Once described, the types are fixed, since the client encodes by them. */
  public List<DataType> declaredTypes;

  /**
   * A session pays for the length of its SQL, which bounds neither a plan nor the old catalog that
   * the plan refers to. The statement is bound again if the collector has needed that memory.
   */
  private @Nullable SoftReference<StatementPlan> plan;

  /** Null for a statement that needs no catalog. */
  private @Nullable List<DataType> boundTypes;

  public @Nullable List<ResultColumn> describedColumns;

  /** The OIDs that the client declared; 0 is inferred. */
  final List<Integer> declaredOids;

  public PreparedStatement(StatementCache.ParsedStatement parsed, List<Integer> declaredOids) {
    this.parsed = parsed;
    this.declaredOids = declaredOids;
    declaredTypes = declaredOids.stream().map(PostgresTypes::findType).toList();
  }

  public int getParameterOid(int index) {
    if (index < declaredOids.size()
        && declaredOids.get(index) != 0
        && declaredOids.get(index) != TypeKind.UNKNOWN.getOid()) {
      return declaredOids.get(index);
    }
    return PostgresTypes.getOid(getParameterTypes().get(index));
  }

  /** A binary oid is an unsigned 32-bit integer, and is converted to the text of its bigint. */
  public RawParameter createParameter(int index, byte @Nullable [] bytes, boolean isBinary) {
    int oid = index < declaredOids.size() ? declaredOids.get(index) : 0;
    if (bytes == null
        || !isBinary
        || (oid != PostgresTypes.OID_OID && oid != PostgresTypes.OID_ARRAY_OID)) {
      return new RawParameter(bytes, isBinary);
    }
    ValueFormat format =
        ValueFormat.create(
            oid == PostgresTypes.OID_OID ? DataType.INTEGER : DataType.INTEGER.getArrayType(),
            ZoneOffset.UTC);
    String text =
        NEGATIVE_INTEGER
            .matcher(format.formatValue(format.parseValue(bytes, true)))
            .replaceAll(match -> Integer.toUnsignedString(Integer.parseInt(match.group())));
    return new RawParameter(text.getBytes(StandardCharsets.UTF_8), false);
  }

  public List<DataType> getParameterTypes() {
    return boundTypes == null ? declaredTypes : boundTypes;
  }

  public @Nullable StatementPlan findPlan() {
    return plan == null ? null : plan.get();
  }

  public void setPlan(StatementPlan latestPlan) {
    if (plan == null || !plan.refersTo(latestPlan)) {
      plan = new SoftReference<>(latestPlan);
      boundTypes = latestPlan.binding().parameterTypes();
    }
  }

  /** Such a statement returns rows, but must not run when it is only described. */
  public boolean hasReturning() {
    return parsed.node != null && !parsed.node.returning().isEmpty();
  }

  /** Such a statement also must not run when it is only described. */
  public boolean isFetch() {
    return parsed.node instanceof UtilityStatement.FetchCursor fetch && !fetch.isMove();
  }

  /** Returns whether it opens, moves or closes a cursor, so that it cannot run a second time. */
  public boolean changesCursor() {
    return parsed.node instanceof StatementNode.DeclareCursor
        || parsed.node instanceof UtilityStatement.FetchCursor
        || parsed.node instanceof UtilityStatement.CloseCursor;
  }

  public boolean isWrite() {
    return !parsed.writeText.isEmpty();
  }

  public boolean readsClientData() {
    return parsed.node instanceof StatementNode.CopyFrom;
  }

  public boolean isQuery() {
    return parsed.node instanceof StatementNode.Query;
  }

  public boolean returnsRows() {
    StatementNode node = parsed.node;
    return isQuery()
        || isFetch()
        || hasReturning()
        || node instanceof StatementNode.Explain
        || node instanceof StatementNode.ExplainView
        || node instanceof UtilityStatement.ShowVariable;
  }
}
