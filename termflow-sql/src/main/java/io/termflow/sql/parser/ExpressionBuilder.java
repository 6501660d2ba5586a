package io.termflow.sql.parser;

import static io.termflow.sql.parser.NameBuilder.buildFunctionName;
import static io.termflow.sql.parser.NameBuilder.buildName;
import static io.termflow.sql.parser.NameBuilder.buildQualifiedName;
import static io.termflow.sql.parser.NameBuilder.buildType;
import static io.termflow.sql.parser.NameBuilder.hasText;
import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.ExpressionNode.ArrayComparison;
import io.termflow.sql.ast.ExpressionNode.ArrayConstructor;
import io.termflow.sql.ast.ExpressionNode.Between;
import io.termflow.sql.ast.ExpressionNode.BooleanTest;
import io.termflow.sql.ast.ExpressionNode.CallModifiers;
import io.termflow.sql.ast.ExpressionNode.Case;
import io.termflow.sql.ast.ExpressionNode.Cast;
import io.termflow.sql.ast.ExpressionNode.Collate;
import io.termflow.sql.ast.ExpressionNode.ColumnReference;
import io.termflow.sql.ast.ExpressionNode.Exists;
import io.termflow.sql.ast.ExpressionNode.FunctionCall;
import io.termflow.sql.ast.ExpressionNode.InList;
import io.termflow.sql.ast.ExpressionNode.IsDistinct;
import io.termflow.sql.ast.ExpressionNode.Logical;
import io.termflow.sql.ast.ExpressionNode.Not;
import io.termflow.sql.ast.ExpressionNode.NullTest;
import io.termflow.sql.ast.ExpressionNode.NumberConstant;
import io.termflow.sql.ast.ExpressionNode.Operation;
import io.termflow.sql.ast.ExpressionNode.RowConstructor;
import io.termflow.sql.ast.ExpressionNode.ScalarSubquery;
import io.termflow.sql.ast.ExpressionNode.Star;
import io.termflow.sql.ast.ExpressionNode.StringConstant;
import io.termflow.sql.ast.ExpressionNode.SubqueryComparison;
import io.termflow.sql.ast.ExpressionNode.When;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.ast.TypeName;
import io.termflow.sql.ast.WindowNode;
import io.termflow.sql.grammar.PostgresParser;
import io.termflow.sql.grammar.PostgresParser.ArgumentContext;
import io.termflow.sql.grammar.PostgresParser.ArithmeticContext;
import io.termflow.sql.grammar.PostgresParser.ArrayContext;
import io.termflow.sql.grammar.PostgresParser.AtTimeZoneContext;
import io.termflow.sql.grammar.PostgresParser.BetweenContext;
import io.termflow.sql.grammar.PostgresParser.CaseContext;
import io.termflow.sql.grammar.PostgresParser.CastContext;
import io.termflow.sql.grammar.PostgresParser.CollateContext;
import io.termflow.sql.grammar.PostgresParser.ColumnReferenceContext;
import io.termflow.sql.grammar.PostgresParser.ComparisonContext;
import io.termflow.sql.grammar.PostgresParser.ConstantContext;
import io.termflow.sql.grammar.PostgresParser.ExistsContext;
import io.termflow.sql.grammar.PostgresParser.ExpressionContext;
import io.termflow.sql.grammar.PostgresParser.ExpressionListContext;
import io.termflow.sql.grammar.PostgresParser.ExtractContext;
import io.termflow.sql.grammar.PostgresParser.FunctionCallContext;
import io.termflow.sql.grammar.PostgresParser.InContext;
import io.termflow.sql.grammar.PostgresParser.InfixOperationContext;
import io.termflow.sql.grammar.PostgresParser.IntervalLiteralContext;
import io.termflow.sql.grammar.PostgresParser.IsDistinctContext;
import io.termflow.sql.grammar.PostgresParser.IsTestContext;
import io.termflow.sql.grammar.PostgresParser.KeywordFunctionContext;
import io.termflow.sql.grammar.PostgresParser.LikeContext;
import io.termflow.sql.grammar.PostgresParser.LogicalContext;
import io.termflow.sql.grammar.PostgresParser.NegationContext;
import io.termflow.sql.grammar.PostgresParser.OperandContext;
import io.termflow.sql.grammar.PostgresParser.OtherOperatorContext;
import io.termflow.sql.grammar.PostgresParser.OverlayContext;
import io.termflow.sql.grammar.PostgresParser.ParenthesizedContext;
import io.termflow.sql.grammar.PostgresParser.PlainOperandContext;
import io.termflow.sql.grammar.PostgresParser.PlainPrimaryContext;
import io.termflow.sql.grammar.PostgresParser.PositionContext;
import io.termflow.sql.grammar.PostgresParser.PostfixCastContext;
import io.termflow.sql.grammar.PostgresParser.PrefixOperationContext;
import io.termflow.sql.grammar.PostgresParser.PrimaryContext;
import io.termflow.sql.grammar.PostgresParser.QuantifiedContext;
import io.termflow.sql.grammar.PostgresParser.RowContext;
import io.termflow.sql.grammar.PostgresParser.ScalarSubqueryContext;
import io.termflow.sql.grammar.PostgresParser.SignContext;
import io.termflow.sql.grammar.PostgresParser.SubstringContext;
import io.termflow.sql.grammar.PostgresParser.TrimContext;
import io.termflow.sql.grammar.PostgresParser.TypedLiteralContext;
import io.termflow.sql.grammar.PostgresParser.WhenClauseContext;
import io.termflow.sql.grammar.PostgresParser.WhereClauseContext;
import io.termflow.sql.grammar.PostgresParser.WithinGroupContext;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Converts the parse trees of expressions. */
final class ExpressionBuilder {
  private static final Pattern INTEGER_TEXT = Pattern.compile("\\s*[+-]?[0-9]+\\s*");

  private final String sql;
  private final QueryBuilder queries;
  private int depth;

  ExpressionBuilder(String sql, QueryBuilder queries) {
    this.sql = sql;
    this.queries = queries;
  }

  /** Accounts for {@code levelCount} more levels of the syntax tree, or fewer if it is negative. */
  void changeDepth(int levelCount) {
    depth += levelCount;
    SqlLimits.checkDepth(depth);
  }

  /** Converts an expression, operand or primary. */
  ExpressionNode buildExpression(ParserRuleContext context) {
    ParserRuleContext inner = context;
    while (inner instanceof PlainOperandContext || inner instanceof PlainPrimaryContext) {
      inner = (ParserRuleContext) inner.getChild(0);
    }
    changeDepth(1);
    ExpressionNode node =
        inner instanceof PrimaryContext primary
            ? buildPrimary(primary)
            : inner instanceof OperandContext operand
                ? buildOperand(operand)
                : buildPredicate(inner);
    changeDepth(-1);
    return node;
  }

  @Nullable ExpressionNode buildOptional(@Nullable ParserRuleContext context) {
    return context == null ? null : buildExpression(context);
  }

  @Nullable ExpressionNode buildWhere(@Nullable WhereClauseContext context) {
    return context == null ? null : buildExpression(context.expression());
  }

  List<ExpressionNode> buildList(@Nullable ExpressionListContext context) {
    return context == null ? List.of() : buildAll(context.expression());
  }

  private List<ExpressionNode> buildAll(List<? extends ParserRuleContext> contexts) {
    List<ExpressionNode> nodes = new ArrayList<>(contexts.size());
    for (ParserRuleContext context : contexts) {
      nodes.add(buildExpression(context));
    }
    return nodes;
  }

  private ExpressionNode buildPredicate(ParserRuleContext context) {
    return switch (context) {
      case LogicalContext logical -> buildLogical(logical);
      case ComparisonContext comparison -> {
        if (comparison.expression(0) instanceof ComparisonContext) {
          throw SyntaxException.createNear(
              "syntax error", sql, comparison.comparisonOperator().getStart());
        }
        yield new Operation(
            buildName(comparison.comparisonOperator()), buildAll(comparison.expression()));
      }
      case NegationContext negation -> new Not(buildExpression(negation.expression()));
      case BetweenContext between ->
          negateIf(
              between.not != null,
              new Between(
                  buildExpression(between.expression()),
                  buildExpression(between.operand(0)),
                  buildExpression(between.operand(1)),
                  between.symmetric != null));
      case InContext in ->
          negateIf(
              in.not != null,
              in.query() == null
                  ? new InList(buildExpression(in.expression()), buildList(in.expressionList()))
                  : new SubqueryComparison(
                      buildExpression(in.expression()),
                      "=",
                      false,
                      queries.buildQuery(in.query())));
      case QuantifiedContext quantified -> buildQuantified(quantified);
      case LikeContext like -> buildLike(like);
      case IsTestContext test -> buildTest(test);
      case IsDistinctContext test ->
          negateIf(
              test.not != null,
              new IsDistinct(
                  buildExpression(test.expression(0)), buildExpression(test.expression(1))));
      default -> throw createUnexpected(context);
    };
  }

  private ExpressionNode buildLogical(LogicalContext context) {
    List<ExpressionContext> operands = new ArrayList<>();
    ExpressionContext left = context;
    while (left instanceof LogicalContext chain
        && chain.operator.getType() == context.operator.getType()) {
      operands.add(chain.expression(1));
      left = chain.expression(0);
    }
    operands.add(left);
    return new Logical(hasText(context.operator, "and"), buildAll(operands.reversed()));
  }

  private ExpressionNode buildQuantified(QuantifiedContext context) {
    String symbol =
        context.like != null
            ? getLikeSymbol(context.like.getText(), context.not != null)
            : context.otherOperator() != null
                ? buildSymbol(context.otherOperator())
                : buildName(context.comparisonOperator());
    ExpressionNode left = buildExpression(context.expression(0));
    boolean isAll = hasText(context.quantifier, "all");
    ExpressionNode array =
        context.query() == null
            ? buildExpression(context.expression(1))
            : new ExpressionNode.ArraySubquery(queries.buildQuery(context.query()));
    return array instanceof ExpressionNode.ArraySubquery subquery
        ? new SubqueryComparison(left, symbol, isAll, subquery.query())
        : new ArrayComparison(left, symbol, isAll, array);
  }

  private ExpressionNode buildLike(LikeContext context) {
    List<ExpressionNode> patternAndEscape = buildAll(context.operand());
    ExpressionNode pattern =
        hasText(context.kind, "similar")
            ? FunctionCall.of("similar_to_escape", patternAndEscape)
            : patternAndEscape.size() > 1
                ? FunctionCall.of("like_escape", patternAndEscape)
                : patternAndEscape.getFirst();
    return new Operation(
        getLikeSymbol(context.kind.getText(), context.not != null),
        List.of(buildExpression(context.expression()), pattern));
  }

  private static String getLikeSymbol(String keyword, boolean isNegated) {
    return (isNegated ? "!" : "")
        + (keyword.equals("similar") ? "~" : keyword.equals("like") ? "~~" : "~~*");
  }

  private ExpressionNode buildTest(IsTestContext context) {
    ExpressionNode operand = buildExpression(context.expression());
    boolean isNegated = context.not != null;
    return switch (context.test.getText()) {
      case "null", "isnull" -> new NullTest(operand, isNegated);
      case "notnull" -> new NullTest(operand, true);
      case "unknown" -> negateIf(isNegated, new BooleanTest(operand, null));
      default -> negateIf(isNegated, new BooleanTest(operand, hasText(context.test, "true")));
    };
  }

  private ExpressionNode buildOperand(OperandContext context) {
    return switch (context) {
      case ArithmeticContext arithmetic ->
          new Operation(arithmetic.operator.getText(), buildAll(arithmetic.operand()));
      case PostfixCastContext cast ->
          new Cast(buildExpression(cast.operand()), buildType(cast.typeName()));
      case PostgresParser.SubscriptContext subscript -> buildSubscript(subscript);
      case SignContext sign -> {
        ExpressionNode operand = buildExpression(sign.operand());
        if (hasText(sign.operator, "-") && operand instanceof NumberConstant(String text)) {
          yield new NumberConstant(text.startsWith("-") ? text.substring(1) : "-" + text);
        }
        yield new Operation(sign.operator.getText(), List.of(operand));
      }
      case CollateContext collate ->
          new Collate(
              buildExpression(collate.operand()),
              buildQualifiedName(collate.qualifiedName()).getName());
      case AtTimeZoneContext conversion ->
          createBuiltInCall("timezone", buildAll(conversion.operand().reversed()));
      case PrefixOperationContext prefix ->
          new Operation(
              buildSymbol(prefix.otherOperator()), List.of(buildExpression(prefix.operand())));
      case InfixOperationContext infix ->
          new Operation(buildSymbol(infix.otherOperator()), buildAll(infix.operand()));
      default -> throw createUnexpected(context);
    };
  }

  private ExpressionNode buildSubscript(PostgresParser.SubscriptContext context) {
    return new ExpressionNode.Subscript(
        buildExpression(context.operand()),
        context.lower == null ? new NumberConstant("1") : buildExpression(context.lower),
        context.slice != null && context.upper == null
            ? new NumberConstant(Integer.toString(Integer.MAX_VALUE))
            : buildOptional(context.upper),
        context.operand() instanceof PostgresParser.SubscriptContext);
  }

  private static String buildSymbol(OtherOperatorContext context) {
    if (context.identifier() != null && !buildName(context.identifier()).equals("pg_catalog")) {
      throw new TermflowException(
          SqlState.UNDEFINED_FUNCTION,
          "operator does not exist: "
              + buildName(context.identifier())
              + "."
              + context.symbol.getText());
    }
    return context.symbol == null ? buildName(context) : context.symbol.getText();
  }

  private ExpressionNode buildPrimary(PrimaryContext context) {
    return switch (context) {
      case ColumnReferenceContext column ->
          column.star == null
              ? new ColumnReference(buildQualifiedName(column.qualifiedName()))
              : new Star(buildQualifiedName(column.qualifiedName()));
      case ConstantContext constant ->
          requireNonNull(((SqlToken) constant.getStart()).toConstant());
      case FunctionCallContext call -> buildCall(call);
      case ParenthesizedContext parenthesized -> {
        List<ExpressionNode> fields = buildList(parenthesized.expressionList());
        yield fields.size() == 1 ? fields.getFirst() : new RowConstructor(fields);
      }
      case IntervalLiteralContext interval ->
          new Cast(new StringConstant(buildIntervalText(interval)), TypeName.of("interval"));
      case TypedLiteralContext literal ->
          new Cast(new StringConstant(literal.STRING().getText()), buildType(literal.simpleType()));
      case CaseContext choice -> {
        List<When> branches = new ArrayList<>();
        for (WhenClauseContext branch : choice.whenClause()) {
          branches.add(
              new When(
                  buildExpression(branch.expression(0)), buildExpression(branch.expression(1))));
        }
        yield new Case(buildOptional(choice.subject), branches, buildOptional(choice.otherwise));
      }
      case CastContext cast ->
          new Cast(buildExpression(cast.expression()), buildType(cast.typeName()));
      case ExistsContext exists -> new Exists(queries.buildQuery(exists.query()));
      case ScalarSubqueryContext subquery ->
          new ScalarSubquery(queries.buildQuery(subquery.query()));
      case ArrayContext array -> new ArrayConstructor(buildList(array.expressionList()));
      case PostgresParser.ArraySubqueryContext array ->
          new ExpressionNode.ArraySubquery(queries.buildQuery(array.query()));
      case RowContext row -> new RowConstructor(buildList(row.expressionList()));
      case ExtractContext extract ->
          FunctionCall.of(
              "extract",
              List.of(
                  new StringConstant(extract.getChild(2).getText()),
                  buildExpression(extract.expression())));
      case PositionContext position ->
          FunctionCall.of("position", buildAll(position.operand().reversed()));
      case SubstringContext substring -> buildSubstring(substring);
      case OverlayContext overlay -> FunctionCall.of("overlay", buildAll(overlay.expression()));
      case TrimContext trim -> {
        List<ExpressionNode> arguments = new ArrayList<>(buildList(trim.expressionList()));
        if (trim.source != null) {
          arguments.addFirst(buildExpression(trim.source));
        }
        yield createBuiltInCall(
            hasText(trim.side, "leading")
                ? "ltrim"
                : hasText(trim.side, "trailing") ? "rtrim" : "btrim",
            arguments);
      }
      case KeywordFunctionContext keyword -> {
        if (keyword.INTEGER() != null) {
          throw TermflowException.createUnsupported(keyword.name.getText() + " with a precision");
        }
        yield FunctionCall.of(keyword.name.getText(), List.of());
      }
      default -> throw createUnexpected(context);
    };
  }

  /** Reduces the SQL standard's INTERVAL '5' MINUTE to PostgreSQL's '5 minute'. */
  private static String buildIntervalText(IntervalLiteralContext context) {
    String text = context.STRING().getText();
    if (context.intervalFields() == null) {
      return text;
    }
    String lastField = buildName(context.intervalFields().intervalField().getLast());
    if (INTEGER_TEXT.matcher(text).matches()) {
      return text + " " + lastField;
    }
    // These forms mean the same without the field list.
    if ((lastField.equals("second")
            && text.chars().filter(character -> character == ':').count() != 1)
        || (lastField.equals("month") && text.matches("[+-]?[0-9]+-[0-9]+"))) {
      return text;
    }
    throw TermflowException.createUnsupported("INTERVAL '" + text + "' with a field list");
  }

  private ExpressionNode buildSubstring(SubstringContext context) {
    List<ExpressionNode> arguments = new ArrayList<>(List.of(buildExpression(context.source)));
    if (context.expressionList() != null) {
      arguments.addAll(buildList(context.expressionList()));
    } else {
      arguments.add(context.from == null ? new NumberConstant("1") : buildExpression(context.from));
    }
    if (context.count != null) {
      arguments.add(buildExpression(context.count));
    }
    return context.expressionList() != null
        ? FunctionCall.of("substring", arguments)
        : createBuiltInCall("substring", arguments);
  }

  /** The special syntax of a function never means a SQL function of that name. */
  private static FunctionCall createBuiltInCall(String name, List<ExpressionNode> arguments) {
    return new FunctionCall(
        new QualifiedName(List.of("pg_catalog", name)), arguments, CallModifiers.NONE);
  }

  List<ExpressionNode> buildArguments(QualifiedName function, List<ArgumentContext> arguments) {
    return NamedArguments.orderArguments(
        function.getName(),
        arguments.stream()
            .map(argument -> argument.identifier() == null ? "" : buildName(argument.identifier()))
            .toList(),
        buildAll(arguments.stream().map(ArgumentContext::expression).toList()));
  }

  private ExpressionNode buildCall(FunctionCallContext context) {
    List<ExpressionNode> arguments =
        buildArguments(buildFunctionName(context.functionName()), context.argument());
    WithinGroupContext withinGroup = context.withinGroup();
    if (withinGroup != null && (context.orderBy() != null || context.distinct != null)) {
      throw SyntaxException.createNear(
          "cannot use ORDER BY or DISTINCT with WITHIN GROUP", sql, withinGroup.getStart());
    }
    WindowNode window =
        context.identifier() != null
            ? new WindowNode(buildName(context.identifier()), true, List.of(), List.of(), null)
            : context.windowSpecification() == null
                ? null
                : queries.buildWindow(context.windowSpecification());
    return new FunctionCall(
        buildFunctionName(context.functionName()),
        arguments,
        new CallModifiers(
            context.star != null,
            context.distinct != null,
            queries.buildOrder(withinGroup == null ? context.orderBy() : withinGroup.orderBy()),
            withinGroup != null,
            buildWhere(context.whereClause()),
            window));
  }

  private static ExpressionNode negateIf(boolean isNegated, ExpressionNode node) {
    return isNegated ? new Not(node) : node;
  }

  static IllegalStateException createUnexpected(ParserRuleContext context) {
    return new IllegalStateException("unexpected parse tree " + context.getClass().getSimpleName());
  }
}
