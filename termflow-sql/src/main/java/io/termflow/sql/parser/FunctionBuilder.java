package io.termflow.sql.parser;

import static io.termflow.sql.parser.NameBuilder.buildName;
import static io.termflow.sql.parser.NameBuilder.buildQualifiedName;
import static io.termflow.sql.parser.NameBuilder.buildType;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.model.FunctionSignature;
import io.termflow.sql.ast.FunctionReference;
import io.termflow.sql.ast.QueryNode;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.ast.StatementNode.ParameterNode;
import io.termflow.sql.grammar.PostgresParser.AtomicStatementContext;
import io.termflow.sql.grammar.PostgresParser.CreateFunctionContext;
import io.termflow.sql.grammar.PostgresParser.DropFunctionsContext;
import io.termflow.sql.grammar.PostgresParser.FunctionBodyContext;
import io.termflow.sql.grammar.PostgresParser.FunctionOptionContext;
import io.termflow.sql.grammar.PostgresParser.FunctionParameterContext;
import io.termflow.sql.grammar.PostgresParser.FunctionParametersContext;
import io.termflow.sql.grammar.PostgresParser.FunctionReferenceContext;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Converts the parse trees of CREATE FUNCTION and DROP FUNCTION. */
final class FunctionBuilder {
  /** One option other than LANGUAGE and AS, with a space after each word. */
  private static final Pattern OPTION =
      Pattern.compile(
          "(?<volatility>immutable|stable|volatile) "
              + "|(?<strictness>strict|(?:called|returns null) on null input) "
              + "|(?:external )?security (?<security>invoker|definer) "
              + "|(?:not )?leakproof |parallel (?:safe|restricted|unsafe) |(?:cost|rows) [0-9.]+ ");

  private final String sql;

  FunctionBuilder(String sql) {
    this.sql = sql;
  }

  static StatementNode buildDrop(DropFunctionsContext context) {
    return new StatementNode.DropFunctions(
        context.functionReference().stream().map(FunctionBuilder::buildReference).toList(),
        context.ifExists() != null,
        context.dropBehavior() != null && context.dropBehavior().cascade != null);
  }

  static FunctionReference buildReference(FunctionReferenceContext context) {
    return new FunctionReference(
        buildQualifiedName(context.qualifiedName()),
        context.open == null
            ? null
            : listParameters(context.functionParameters()).stream()
                .map(parameter -> buildType(parameter.typeName()))
                .toList());
  }

  StatementNode buildCreate(CreateFunctionContext context) {
    Map<String, String> options = buildOptions(context.functionOption());
    FunctionBodyContext standardBody = context.functionBody();
    String language = options.getOrDefault("language", standardBody == null ? "" : "sql");
    if (language.isEmpty()) {
      throw createInvalid("no language specified; add LANGUAGE sql");
    }
    if (!language.equals("sql")) {
      throw TermflowException.createUnsupported("a function in LANGUAGE " + language);
    }
    if ("definer".equals(options.get("security"))) {
      throw TermflowException.createUnsupported("SECURITY DEFINER");
    }
    if (context.typeName() == null && context.resultColumn().isEmpty()) {
      throw createInvalid("function result type must be specified");
    }
    if (options.containsKey("body") == (standardBody != null)) {
      throw createInvalid(
          standardBody == null
              ? "no function body specified"
              : "duplicate function body specified");
    }
    String bodyText =
        standardBody == null ? options.getOrDefault("body", "") : buildBodyText(standardBody);
    return new StatementNode.CreateFunction(
        buildQualifiedName(context.qualifiedName()),
        context.replace != null,
        listParameters(context.functionParameters()).stream().map(this::buildParameter).toList(),
        context.typeName() != null
            ? List.of(new ParameterNode("", buildType(context.typeName()), null))
            : context.resultColumn().stream()
                .map(
                    column ->
                        new ParameterNode(
                            buildName(column.identifier()), buildType(column.typeName()), null))
                .toList(),
        context.setOf != null || context.typeName() == null,
        !options.getOrDefault("strictness", "called").startsWith("called"),
        FunctionSignature.Volatility.valueOf(
            options.getOrDefault("volatility", "volatile").toUpperCase(Locale.ROOT)),
        standardBody == null,
        parseBody(bodyText),
        bodyText);
  }

  private static List<FunctionParameterContext> listParameters(
      @Nullable FunctionParametersContext context) {
    return context == null ? List.of() : context.functionParameter();
  }

  private ParameterNode buildParameter(FunctionParameterContext context) {
    return new ParameterNode(
        context.identifier() == null ? "" : buildName(context.identifier()),
        buildType(context.typeName()),
        context.expression() == null ? null : getText(context.expression()));
  }

  /** Returns the values of "language", "body" and the named groups of {@link #OPTION}. */
  private static Map<String, String> buildOptions(List<FunctionOptionContext> contexts) {
    Map<String, String> options = new HashMap<>();
    StringBuilder words = new StringBuilder();
    for (FunctionOptionContext option : contexts) {
      if (option.word != null) {
        words.append(option.word.getText()).append(' ');
      } else if (option.body != null) {
        putOption(options, "body", option.body.getText());
      } else {
        putOption(
            options,
            "language",
            option.language == null ? buildName(option.identifier()) : option.language.getText());
      }
    }
    Matcher matcher = OPTION.matcher(words);
    for (int start = 0; start < words.length(); start = matcher.end()) {
      if (!matcher.region(start, words.length()).lookingAt()) {
        throw new TermflowException(
            SqlState.SYNTAX_ERROR,
            "invalid function option \""
                + words.substring(start, words.indexOf(" ", start))
                + "\"");
      }
      for (String name : OPTION.namedGroups().keySet()) {
        if (matcher.group(name) instanceof String value) {
          putOption(options, name, value);
        }
      }
    }
    return options;
  }

  private static void putOption(Map<String, String> options, String name, String value) {
    if (options.put(name, value) != null) {
      throw new TermflowException(
          SqlState.SYNTAX_ERROR, "conflicting or redundant options for the function's " + name);
    }
  }

  /** Returns the statements of {@code context}, with SELECT in place of RETURN. */
  private String buildBodyText(FunctionBodyContext context) {
    return context.expression() != null
        ? "SELECT " + getText(context.expression())
        : context.atomicStatement().stream()
            .map(this::buildStatementText)
            .collect(Collectors.joining("; "));
  }

  private String buildStatementText(AtomicStatementContext context) {
    return context.expression() == null
        ? getText(context)
        : "SELECT " + getText(context.expression());
  }

  private static QueryNode parseBody(String bodyText) {
    List<StatementNode> statements;
    try {
      statements = SqlParser.parseStatements(bodyText);
    } catch (SyntaxException failure) {
      // Its position is an index of bodyText, which the client would apply to the whole statement.
      throw new TermflowException(
          failure.getSqlState(), failure.getMessage() + " in the function body", failure);
    }
    return switch (statements.size() == 1 ? statements.getFirst() : null) {
      case StatementNode.Query(QueryNode query) -> query;
      case StatementNode.Unsupported unsupported -> throw unsupported.createError();
      case null, default ->
          throw TermflowException.createUnsupported("a function body other than one query");
    };
  }

  private String getText(ParserRuleContext context) {
    return sql.substring(context.getStart().getStartIndex(), context.getStop().getStopIndex() + 1);
  }

  private static TermflowException createInvalid(String message) {
    return new TermflowException(SqlState.INVALID_FUNCTION_DEFINITION, message);
  }
}
