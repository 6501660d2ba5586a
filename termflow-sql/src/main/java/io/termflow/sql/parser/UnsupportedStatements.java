package io.termflow.sql.parser;

import io.termflow.core.TermflowException;
import io.termflow.sql.grammar.PostgresParser;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;

/** Recognizes, by their first words, the PostgreSQL statements that the grammar does not have. */
final class UnsupportedStatements {
  private static final Set<String> VERBS =
      Set.of(
          "analyse",
          "analyze",
          "checkpoint",
          "cluster",
          "do",
          "execute",
          "import",
          "listen",
          "load",
          "lock",
          "merge",
          "notify",
          "prepare",
          "refresh",
          "reindex",
          "security",
          "vacuum");
  private static final Set<String> DEFINITION_VERBS = Set.of("create", "alter", "drop");
  private static final Set<String> QUALIFIERS =
      Set.of(
          "access",
          "constraint",
          "data",
          "default",
          "event",
          "foreign",
          "global",
          "large",
          "local",
          "materialized",
          "or",
          "procedural",
          "recursive",
          "replace",
          "search",
          "temp",
          "temporary",
          "text",
          "trusted",
          "unique",
          "unlogged");
  private static final Set<String> OBJECT_KINDS =
      Set.of(
          "aggregate",
          "cast",
          "collation",
          "configuration",
          "conversion",
          "database",
          "dictionary",
          "domain",
          "extension",
          "function",
          "group",
          "index",
          "language",
          "method",
          "object",
          "operator",
          "owned",
          "parser",
          "policy",
          "privileges",
          "procedure",
          "publication",
          "role",
          "routine",
          "rule",
          "schema",
          "sequence",
          "server",
          "statistics",
          "subscription",
          "system",
          "table",
          "tablespace",
          "template",
          "transform",
          "trigger",
          "type",
          "user",
          "view",
          "wrapper");
  private static final Set<String> SUPPORTED_KINDS =
      Set.of("table", "materialized view", "role", "user", "schema");

  private static final Set<String> SUPPORTED_COMMANDS =
      Set.of(
          "create view",
          "create or replace view",
          "drop view",
          "alter view",
          "create or replace materialized view",
          "alter default privileges",
          "create extension",
          "create group",
          "drop group",
          "drop owned",
          "create function",
          "create or replace function",
          "alter function",
          "drop function",
          "create index",
          "drop index");

  private UnsupportedStatements() {}

  /** Fails with SQLSTATE 0A000 if {@code tokens}, which end with EOF, start such a statement. */
  static void checkLeadingWords(List<SqlToken> tokens) {
    String verb = getWord(tokens, 0);
    if (VERBS.contains(verb)) {
      throw createError(verb.equals("refresh") ? "refresh materialized view" : verb);
    }
    if (DEFINITION_VERBS.contains(verb)) {
      StringJoiner kind = new StringJoiner(" ");
      int index = 1;
      while (index < 5 && QUALIFIERS.contains(getWord(tokens, index))) {
        kind.add(getWord(tokens, index++));
      }
      kind.add(getWord(tokens, index));
      if (OBJECT_KINDS.contains(getWord(tokens, index))
          && !SUPPORTED_KINDS.contains(kind.toString())
          && !SUPPORTED_COMMANDS.contains(verb + " " + kind)) {
        throw createError(verb + " " + kind);
      }
      return;
    }
    String second = getWord(tokens, 1);
    if ((verb.equals("set") && second.equals("constraints"))
        || ((verb.equals("commit") || verb.equals("rollback")) && second.equals("prepared"))) {
      throw createError(verb + " " + second);
    }
  }

  private static String getWord(List<SqlToken> tokens, int index) {
    SqlToken token = tokens.get(index);
    return token.getType() == PostgresParser.STRING
            || token.getType() == PostgresParser.QUOTED_IDENTIFIER
        ? ""
        : token.getText();
  }

  private static TermflowException createError(String words) {
    return TermflowException.createUnsupported(words.toUpperCase(Locale.ROOT));
  }
}
