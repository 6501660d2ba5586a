package io.termflow.benchmark.check;

import java.util.List;

/**
 * Settings, macros and rewrites that make DuckDB evaluate a PostgreSQL query as PostgreSQL does.
 */
public final class DuckDbDialect {
  public static final List<String> SETUP_STATEMENTS =
      List.of(
          "SET autoinstall_known_extensions = false",
          "SET GLOBAL TimeZone = 'UTC'",
          "SET GLOBAL integer_division = true",
          "SET GLOBAL default_null_order = 'nulls_last_on_asc_first_on_desc'",
          "CREATE MACRO floor_micros(width, t, origin) AS make_timestamptz(epoch_us(t) - ((epoch_us(t) - origin) % width + width) % width)",
          "CREATE MACRO date_bin(width, t, origin) AS floor_micros(epoch_us(width), t, epoch_us(origin))",
          // In UTC this equals date_trunc, whose calendar arithmetic is 7 times slower.
          "CREATE MACRO truncate_time(width, t) AS floor_micros(epoch_us(width), t, 0)",
          // DuckDB's avg is a double, which can lie just below a tie; the cast restores the tie.
          "CREATE MACRO round_exact(x) AS round(x), (x, digits) AS round(x::DECIMAL(38, 10), digits)");

  private DuckDbDialect() {}

  /** Rewrites a query, so that {@code now()} reads the variable {@code epoch_time}. */
  public static String rewriteQuery(String query) {
    return rewriteTypes(query)
        .replaceAll("(?i)\\bnow\\s*\\(\\s*\\)|\\bcurrent_timestamp\\b", "getvariable('epoch_time')")
        .replaceAll(
            "(?i)\\bdate_trunc\\s*\\(\\s*'(second|minute|hour)'", "truncate_time(INTERVAL '1 $1'")
        .replaceAll("(?i)\\bround\\s*\\(", "round_exact(");
  }

  /** DuckDB's numeric without a precision has only 3 fractional digits. */
  static String rewriteTypes(String sql) {
    return sql.replaceAll("(?i)\\b(numeric|decimal)\\b(?!\\s*\\()", "DECIMAL(28, 10)");
  }
}
