package io.termflow.sql.parser;

import static io.termflow.sql.parser.NameBuilder.buildName;
import static io.termflow.sql.parser.NameBuilder.buildNames;
import static io.termflow.sql.parser.NameBuilder.buildOptionalName;
import static io.termflow.sql.parser.NameBuilder.hasText;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.function.Identifiers;
import io.termflow.protocol.model.AccessLevel;
import io.termflow.sql.ast.UtilityStatement;
import io.termflow.sql.ast.UtilityStatement.AlterRole;
import io.termflow.sql.ast.UtilityStatement.Begin;
import io.termflow.sql.ast.UtilityStatement.Commit;
import io.termflow.sql.ast.UtilityStatement.CreateRole;
import io.termflow.sql.ast.UtilityStatement.Deallocate;
import io.termflow.sql.ast.UtilityStatement.Discard;
import io.termflow.sql.ast.UtilityStatement.DropRoles;
import io.termflow.sql.ast.UtilityStatement.Flush;
import io.termflow.sql.ast.UtilityStatement.ResetVariable;
import io.termflow.sql.ast.UtilityStatement.RoleOptions;
import io.termflow.sql.ast.UtilityStatement.Rollback;
import io.termflow.sql.ast.UtilityStatement.SetTransaction;
import io.termflow.sql.ast.UtilityStatement.SetVariable;
import io.termflow.sql.ast.UtilityStatement.ShowVariable;
import io.termflow.sql.ast.UtilityStatement.TransactionModes;
import io.termflow.sql.grammar.PostgresParser;
import io.termflow.sql.grammar.PostgresParser.BeginContext;
import io.termflow.sql.grammar.PostgresParser.DeallocateContext;
import io.termflow.sql.grammar.PostgresParser.DefineRoleContext;
import io.termflow.sql.grammar.PostgresParser.DiscardContext;
import io.termflow.sql.grammar.PostgresParser.DropRolesContext;
import io.termflow.sql.grammar.PostgresParser.EndTransactionContext;
import io.termflow.sql.grammar.PostgresParser.FlushContext;
import io.termflow.sql.grammar.PostgresParser.OptionValueContext;
import io.termflow.sql.grammar.PostgresParser.ResetVariableContext;
import io.termflow.sql.grammar.PostgresParser.RoleOptionContext;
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
                    : hasText(set.alias, "schema") ? "search_path" : "client_encoding";
        String value =
            set.optionValue().stream()
                .map(OptionValueContext::getText)
                .map(text -> name.equals("search_path") ? Identifiers.quoteIfNeeded(text) : text)
                .collect(Collectors.joining(", "));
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
      case PostgresParser.ReleaseResourcesContext release ->
          new UtilityStatement.ReleaseResources(
              release.close == null ? "UNLISTEN" : "CLOSE CURSOR ALL");
      case FlushContext _ -> new Flush();
      case DefineRoleContext role ->
          hasText(role.verb, "create")
              ? new CreateRole(
                  buildName(role.identifier()),
                  buildRoleOptions(role.roleOption(), role.user == null ? null : true))
              : new AlterRole(
                  buildName(role.identifier()), buildRoleOptions(role.roleOption(), null));
      case DropRolesContext drop ->
          new DropRoles(buildNames(drop.identifier()), drop.ifExists() != null);
      default -> throw ExpressionBuilder.createUnexpected(context);
    };
  }

  private static String buildVariableName(ParserRuleContext context) {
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

  private static RoleOptions buildRoleOptions(
      List<RoleOptionContext> options, @Nullable Boolean defaultLogin) {
    String password = null;
    AccessLevel level = null;
    Boolean canLogin = defaultLogin;
    for (RoleOptionContext option : options) {
      if (option.password != null) {
        password = option.STRING() == null ? "" : option.STRING().getText();
        continue;
      }
      String name = buildName(option.label());
      switch (name) {
        case "administrator", "superuser" -> level = selectLevel(level, AccessLevel.ADMINISTRATOR);
        case "writer" -> level = selectLevel(level, AccessLevel.WRITER);
        case "readonly", "nosuperuser" -> level = selectLevel(level, AccessLevel.READ_ONLY);
        case "login", "nologin" -> canLogin = name.equals("login");
        case "inherit", "nocreatedb", "nocreaterole", "noreplication", "nobypassrls" -> {}
        default ->
            throw TermflowException.createUnsupported(
                "role option " + name.toUpperCase(Locale.ROOT));
      }
    }
    return new RoleOptions(password, level, canLogin);
  }

  private static AccessLevel selectLevel(@Nullable AccessLevel previous, AccessLevel level) {
    if (previous != null && previous != level) {
      throw new TermflowException(
          SqlState.SYNTAX_ERROR,
          "conflicting role options: "
              + previous.getDisplayName()
              + " and "
              + level.getDisplayName());
    }
    return level;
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
