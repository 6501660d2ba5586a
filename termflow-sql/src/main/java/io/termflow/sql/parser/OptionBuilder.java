package io.termflow.sql.parser;

import static io.termflow.sql.parser.NameBuilder.buildName;
import static io.termflow.sql.parser.NameBuilder.buildNames;

import io.termflow.sql.ast.StatementNode.Option;
import io.termflow.sql.grammar.PostgresParser.CopyOptionContext;
import io.termflow.sql.grammar.PostgresParser.CopyTailContext;
import io.termflow.sql.grammar.PostgresParser.LegacyCopyOptionContext;
import io.termflow.sql.grammar.PostgresParser.OptionListContext;
import java.util.List;
import java.util.stream.Stream;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;

/** Converts the option lists of CREATE, ALTER, COPY and EXPLAIN. */
final class OptionBuilder {
  private static final List<String> ALL_COLUMNS = List.of("*");

  private OptionBuilder() {}

  static List<Option> buildOptions(@Nullable OptionListContext context) {
    return context == null
        ? List.of()
        : context.option().stream()
            .map(option -> createOption(buildName(option.label()), option.optionValue()))
            .toList();
  }

  private static Option createOption(String name, @Nullable ParseTree value) {
    return new Option(name, value == null ? List.of() : List.of(value.getText()));
  }

  static List<Option> buildCopyOptions(CopyTailContext context) {
    return Stream.concat(
            context.copyOption().stream().map(OptionBuilder::buildCopyOption),
            context.legacyCopyOption().stream().map(OptionBuilder::buildLegacyOption))
        .toList();
  }

  static Option buildCopyOption(CopyOptionContext context) {
    String name = buildName(context.label());
    return context.star != null
        ? new Option(name, ALL_COLUMNS)
        : context.identifierList() != null
            ? new Option(name, buildNames(context.identifierList()))
            : createOption(name, context.optionValue());
  }

  private static Option buildLegacyOption(LegacyCopyOptionContext context) {
    String name = context.name.getText();
    return switch (name) {
      case "binary", "csv" -> new Option("format", List.of(name));
      case "force" ->
          new Option(
              context.quote != null
                  ? "force_quote"
                  : context.not != null ? "force_not_null" : "force_null",
              context.star != null ? ALL_COLUMNS : buildNames(context.identifier()));
      default -> createOption(name, context.STRING());
    };
  }
}
