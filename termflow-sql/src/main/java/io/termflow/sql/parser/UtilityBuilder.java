package io.termflow.sql.parser;

import static io.termflow.sql.parser.NameBuilder.buildName;
import static io.termflow.sql.parser.NameBuilder.buildOptionalName;
import static io.termflow.sql.parser.NameBuilder.hasText;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.function.Identifiers;
import io.termflow.sql.ast.UtilityStatement;
import io.termflow.sql.ast.UtilityStatement.Begin;
import io.termflow.sql.ast.UtilityStatement.Commit;
import io.termflow.sql.ast.UtilityStatement.Deallocate;
import io.termflow.sql.ast.UtilityStatement.Discard;
import io.termflow.sql.ast.UtilityStatement.Flush;
import io.termflow.sql.ast.UtilityStatement.ResetVariable;
import io.termflow.sql.ast.UtilityStatement.Rollback;
import io.termflow.sql.ast.UtilityStatement.SetTransaction;
import io.termflow.sql.ast.UtilityStatement.SetVariable;
import io.termflow.sql.ast.UtilityStatement.ShowVariable;
import io.termflow.sql.ast.UtilityStatement.TransactionModes;
import io.termflow.sql.grammar.PostgresParser;
import io.termflow.sql.grammar.PostgresParser.BeginContext;
import io.termflow.sql.grammar.PostgresParser.DeallocateContext;
import io.termflow.sql.grammar.PostgresParser.DiscardContext;
import io.termflow.sql.grammar.PostgresParser.EndTransactionContext;
import io.termflow.sql.grammar.PostgresParser.FlushContext;
import io.termflow.sql.grammar.PostgresParser.OptionValueContext;
import io.termflow.sql.grammar.PostgresParser.ResetVariableContext;
import io.termflow.sql.grammar.PostgresParser.SetTransactionContext;
import io.termflow.sql.grammar.PostgresParser.SetVariableContext;
import io.termflow.sql.grammar.PostgresParser.ShowVariableContext;
import io.termflow.sql.grammar.PostgresParser.TransactionModeContext;
import io.termflow.sql.grammar.PostgresParser.TransactionModesContext;
import io.termflow.sql.grammar.PostgresParser.UtilityStatementContext;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Converts the parse trees of utility statements. */
final class UtilityBuilder {
  private UtilityBuilder() {}

  static UtilityStatement buildUtility(UtilityStatementContext context) {
    return switch (context) {
      case SetVariableContext set -> {
        String name =
            set.timeZone != null
                ? "timezone"
                : set.alias == null
                    ? buildVariableName(set.qualifiedName())
                    : switch (set.alias.getText()) {
                      case "schema" -> "search_path";
                      case "names" -> "client_encoding";
                      case "authorization" -> "session_authorization";
                      default -> "role";
                    };
        String value = buildValue(name, set.optionValue());
        if (set.interval != null) {
          value = "INTERVAL '" + applyZoneFields(value, set.intervalFields()) + "'";
        }
        yield new SetVariable(name, set.isDefault != null ? null : value, set.local != null);
      }
      case ResetVariableContext reset -> new ResetVariable(buildVariableName(reset.variableName()));
      case ShowVariableContext show -> new ShowVariable(buildVariableName(show.variableName()));
      case SetTransactionContext set ->
          new SetTransaction(
              buildModes(set.transactionModes()), set.getChild(1).getText().equals("session"));
      case BeginContext begin ->
          new Begin(
              buildModes(begin.transactionModes()),
              buildName(begin).equals("begin") ? "BEGIN" : "START TRANSACTION");
      case EndTransactionContext end -> {
        if (end.chain != null && end.noChain == null) {
          throw TermflowException.createUnsupported("AND CHAIN");
        }
        yield hasText(end.verb, "commit") || hasText(end.verb, "end")
            ? new Commit()
            : new Rollback();
      }
      case DeallocateContext deallocate ->
          new Deallocate(buildOptionalName(deallocate.identifier()));
      case DiscardContext discard -> buildDiscard(buildName(discard.label()));
      case PostgresParser.SavepointContext savepoint -> {
        String name = buildName(savepoint.identifier());
        yield hasText(savepoint.verb, "savepoint")
            ? new UtilityStatement.CreateSavepoint(name)
            : hasText(savepoint.verb, "release")
                ? new UtilityStatement.ReleaseSavepoint(name)
                : new UtilityStatement.RollbackToSavepoint(name);
      }
      case PostgresParser.UnlistenContext _ -> new UtilityStatement.NoOperation("UNLISTEN");
      case PostgresParser.CloseCursorContext close ->
          new UtilityStatement.CloseCursor(buildOptionalName(close.identifier()));
      case PostgresParser.FetchCursorContext fetch -> buildFetch(fetch);
      case PostgresParser.CreateExtensionContext create -> {
        String name = buildName(create.name);
        if (!name.equals("postgis")) {
          throw TermflowException.createUnsupported("CREATE EXTENSION " + name);
        }
        yield new UtilityStatement.NoOperation("CREATE EXTENSION");
      }
      case FlushContext _ -> new Flush();
      case PostgresParser.ChangeAccessContext change ->
          new UtilityStatement.ChangeAccess(AccessBuilder.buildStatement(change.accessStatement()));
      default -> throw ExpressionBuilder.createUnexpected(context);
    };
  }

  private static UtilityStatement buildFetch(PostgresParser.FetchCursorContext context) {
    PostgresParser.FetchDirectionContext direction = context.fetchDirection();
    String word =
        direction == null || direction.word == null ? "forward" : direction.word.getText();
    long count = 1;
    if (direction != null && direction.all != null) {
      count = Long.MAX_VALUE;
    } else if (direction != null && direction.INTEGER() != null) {
      count =
          NameBuilder.parseInteger(direction.INTEGER().getText(), Integer.MAX_VALUE)
              * (direction.minus == null ? 1 : -1);
    }
    return new UtilityStatement.FetchCursor(
        buildName(context.identifier()),
        hasText(context.verb, "move"),
        switch (word) {
          case "absolute", "first", "last" -> UtilityStatement.FetchMode.ABSOLUTE;
          case "relative" -> UtilityStatement.FetchMode.RELATIVE;
          default -> UtilityStatement.FetchMode.FORWARD;
        },
        word.matches("backward|prior|last") ? -count : count);
  }

  static String buildValue(String name, List<OptionValueContext> values) {
    return values.stream()
        .map(OptionValueContext::getText)
        .map(text -> name.equals("search_path") ? Identifiers.quoteIfNeeded(text) : text)
        .collect(Collectors.joining(", "));
  }

  static String buildVariableName(ParserRuleContext context) {
    String name = context.getText().toLowerCase(Locale.ROOT);
    return switch (name) {
      case "transactionisolationlevel" -> "transaction_isolation";
      case "sessionauthorization" -> "session_authorization";
      default -> name;
    };
  }

  private static Discard buildDiscard(String target) {
    return switch (target) {
      case "all", "plans", "sequences", "temp" -> new Discard(target.toUpperCase(Locale.ROOT));
      case "temporary" -> new Discard("TEMP");
      default ->
          throw new TermflowException(
              SqlState.SYNTAX_ERROR, "syntax error at or near \"" + target + "\"");
    };
  }

  private static TransactionModes buildModes(@Nullable TransactionModesContext context) {
    String isolationLevel = null;
    Boolean isReadOnly = null;
    for (TransactionModeContext mode :
        context == null ? List.<TransactionModeContext>of() : context.transactionMode()) {
      if (mode.isolationLevel() != null) {
        isolationLevel =
            mode.isolationLevel().children.stream()
                .map(word -> word.getText())
                .collect(Collectors.joining(" "));
      } else if (mode.access != null) {
        isReadOnly = hasText(mode.access, "only");
      }
    }
    return new TransactionModes(isolationLevel, isReadOnly);
  }

  /** Returns an interval text that means {@code text} with {@code fields}. */
  private static String applyZoneFields(
      String text, PostgresParser.@Nullable IntervalFieldsContext fields) {
    if (fields == null) {
      return text;
    }
    String lastField = buildName(fields.intervalField().getLast());
    if (text.matches("[+-]?[0-9]+")) {
      return text + " " + lastField;
    }
    if (lastField.equals("minute") && text.matches("[+-]?[0-9]+:[0-9]+")) {
      return text;
    }
    throw TermflowException.createUnsupported("INTERVAL '" + text + "' with a field list");
  }
}
