package io.termflow.sql.planner;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.analysis.PlanDefect.RowErrors;
import io.termflow.sql.binder.Binder;
import io.termflow.sql.binder.Binding;
import io.termflow.sql.binder.BoundStatement;
import io.termflow.sql.parser.SqlParser;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an upgrade does with a view whose plan the second release stored. */
final class PlanDefectTest {
  enum Effect {
    KEPT,
    REPLACED,
    UNREADABLE_IF_SKIPPING_OVERFLOW,
    UNREADABLE_IF_SKIPPING,
    UNREADABLE
  }

  private final TestDatabase database =
      new TestDatabase(
          "CREATE TABLE e (k int, n numeric(5,1), r real, f float8, s text, a int[], l timestamp, t timestamptz)",
          "Europe/Berlin");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
"""
UNREADABLE | SELECT lag(n, 1, '0.25') OVER (ORDER BY k) FROM e
UNREADABLE | SELECT lag(n, 1, '0') OVER (ORDER BY k), lead(n, 1, NULL) OVER (ORDER BY k) FROM e
UNREADABLE | SELECT to_char(r, '99.999999') FROM e
UNREADABLE | SELECT to_char(r, '999999.99'), r = ANY (ARRAY[k, 1]) FROM e
UNREADABLE_IF_SKIPPING | SELECT count(DISTINCT 1 / k), count(DISTINCT s) FROM e
KEPT | SELECT lag(n, 1, '0.5') OVER (ORDER BY k), lead(n, 1, NULL) OVER (ORDER BY k) FROM e
KEPT | SELECT s ~ '^(DE)-.*?\\d+$', regexp_replace(s, '(?:[^0-9])+', '', 'g') FROM e
KEPT | SELECT k FROM e UNION ALL SELECT n FROM e UNION ALL SELECT f FROM e
UNREADABLE | SELECT var_samp(f) FROM e
UNREADABLE | SELECT s ~ '\\s' FROM e
KEPT | SELECT to_date(s, 'YYYYMMDD'), s::jsonb FROM e
KEPT | SELECT to_date(s, 'YYYY-MM-DD'), to_timestamp(s, 'YYYY-MM-DD HH24:MI:SS'), decode(s, 'base64') FROM e
KEPT | SELECT to_char(r, '999.99') FROM e
UNREADABLE | SELECT to_char(n, '.99') FROM e
UNREADABLE | SELECT to_timestamp(s, 'HH24:MI TZH') FROM e
KEPT | SELECT to_timestamp(s, 'HH24:MI:SS.MS') FROM e
UNREADABLE | SELECT s::varchar = ANY (ARRAY['a'::char(3), 'b'::char(3)]) FROM e
UNREADABLE | SELECT s::name FROM e
          KEPT | SELECT s::json #>> '{a}' FROM e
KEPT | SELECT to_char(l, 'DD.MM'), to_char(n, '0.99'), to_json(s) #>> '{a}', s = 'a'::name FROM e
UNREADABLE | SELECT 'all' AS x, 'all' AS y, k FROM e GROUP BY ROLLUP (x, k)
UNREADABLE | SELECT 10 ^ k FROM e
UNREADABLE | SELECT atan2(f, 2) FROM e
UNREADABLE | SELECT t AT TIME ZONE 'Europe/Oslo' FROM e
UNREADABLE | SELECT t AT TIME ZONE s FROM e
KEPT | SELECT f ^ 2, t::date, t AT TIME ZONE 'America/New_York' FROM e
UNREADABLE | SELECT r = ANY (ARRAY[0.1, 2]) FROM e
UNREADABLE | SELECT s::char(2) = ANY (ARRAY['a ', 'b']) FROM e
KEPT | SELECT r = ANY (ARRAY[0.5, 2]), s::char(2) = ANY (ARRAY['a', 'abc']) FROM e
KEPT | SELECT n FROM e UNION ALL SELECT n FROM e UNION ALL SELECT f FROM e
KEPT | SELECT s, count(DISTINCT m) FROM (SELECT s, max(n) OVER (PARTITION BY k) m FROM e) d GROUP BY ROLLUP (s)
UNREADABLE | SELECT s ~* 'k' FROM e
UNREADABLE | SELECT regexp_replace(s, 'k', '', 'gi') FROM e
UNREADABLE | SELECT s ~ '(?i)k' FROM e
KEPT | SELECT s ~ '^k', regexp_replace(s, 'k', 'i', 'g') FROM e
UNREADABLE | SELECT nullif(l, t) FROM e
UNREADABLE | SELECT n FROM e EXCEPT SELECT r FROM e EXCEPT SELECT f FROM e
UNREADABLE | SELECT s, sum(n) FROM (SELECT DISTINCT ON (k) * FROM e ORDER BY k, t) d GROUP BY ROLLUP (s), ROLLUP (k) HAVING count(DISTINCT r) > 0
UNREADABLE | SELECT k FROM e GROUP BY k HAVING sum(f) >= ALL (SELECT sum(f) FROM e i WHERE i.k = e.k GROUP BY s)
UNREADABLE | SELECT (SELECT x FROM unnest(a) x LIMIT 1) FROM e
UNREADABLE | SELECT regexp_match(s, '.*?([0-9]+)') FROM e
UNREADABLE | SELECT regexp_replace(s, '[^[:print:]]', '') FROM e
UNREADABLE_IF_SKIPPING_OVERFLOW | SELECT count(DISTINCT k * k), count(DISTINCT s) FROM e
UNREADABLE_IF_SKIPPING | SELECT CASE WHEN k > 0 THEN (SELECT sum(i.k / e.k) FROM e i) END FROM e
UNREADABLE | SELECT n FROM e UNION ALL SELECT r FROM e UNION ALL SELECT f FROM e
KEPT | SELECT k FROM e WHERE k > 0 GROUP BY k HAVING sum(f) > (SELECT sum(f) / 10 FROM e)
UNREADABLE | SELECT k, string_agg(x::text, ',') FROM e, unnest(a) x GROUP BY k
KEPT | SELECT k FROM e WHERE EXISTS (SELECT x FROM unnest(a) x WHERE x > k LIMIT 1)
KEPT | SELECT (SELECT 1 FROM unnest(a) x WHERE x > k LIMIT 1) FROM e
KEPT | SELECT (SELECT x FROM generate_series(1, k) x LIMIT 1) FROM e
KEPT | SELECT (SELECT x FROM unnest(a) x ORDER BY x LIMIT 1), (SELECT array_agg(x) FROM unnest(a) x) FROM e
UNREADABLE | SELECT s ~ '\\yk' FROM e
UNREADABLE | SELECT s ~ '[\\W_]' FROM e
UNREADABLE | SELECT s SIMILAR TO '[^]_%]+' FROM e
UNREADABLE | SELECT s ~ '.*?[0-9]+', s ~ '\\\\y[a-z]\\W', regexp_replace(s, '(?:<).*?[*>]', '') FROM e
UNREADABLE | SELECT regexp_match(s, '^(.*?)-(.*)$'), regexp_match(s, '\\*?([0-9]+)') FROM e
""")
  void defectPreventsReadsIfRowsCanBeWrong(Effect expected, String sql) {
    assertEquals(expected, findEffect(sql), sql);
  }

  private Effect findEffect(String sql) {
    Binding binding =
        Binder.bindStatement(
            SqlParser.parseStatements(sql).getFirst(), List.of(), database, database.zone);
    // The plan of a pattern or of a zone has not changed; only its evaluation has.
    DataflowPlan other = database.planView(sql.matches(".*(regexp_|~|ZONE).*") ? sql : "SELECT 1");
    List<PlanDefect> defects =
        Planner.findDefects(
            ((BoundStatement.Query) binding.statement()).plan(),
            binding.avoidedDefects(),
            new DataflowPlan(other.sources(), other.root(), null, null, other.timeZone())
                .withPlannerVersion(2));
    Effect actual =
        defects.stream().anyMatch(defect -> defect.needsReplacement(RowErrors.NONE))
            ? Effect.REPLACED
            : Effect.KEPT;
    if (defects.stream().anyMatch(defect -> defect.preventsReads(RowErrors.NONE))) {
      actual = Effect.UNREADABLE;
    } else if (defects.stream()
        .anyMatch(
            defect ->
                defect.preventsReads(RowErrors.WITHOUT_OVERFLOW)
                    && defect.preventsReads(RowErrors.WITH_OVERFLOW))) {
      actual = Effect.UNREADABLE_IF_SKIPPING;
    } else if (defects.stream().anyMatch(defect -> defect.preventsReads(RowErrors.WITH_OVERFLOW))) {
      actual = Effect.UNREADABLE_IF_SKIPPING_OVERFLOW;
    }
    return actual;
  }
}
