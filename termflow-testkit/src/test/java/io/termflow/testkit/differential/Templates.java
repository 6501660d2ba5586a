package io.termflow.testkit.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Expression templates. A line has the result type and templates, which " ; " separates. A
 * placeholder names a type; {T} is one type for the whole template, and {O} likewise one that has
 * min and max. No template exposes the scale of a numeric or the sign of a zero, which can differ
 * between equal values, and inexact results are rounded.
 */
final class Templates {
  static final String SCALARS =
      """
      T coalesce({T}, {T}) ; nullif({T}, {T}) ; greatest({T}, {T}) ; least({T}, {T}, {T}) ; CASE WHEN {BOOLEAN} THEN {T} ELSE {T} END ; CASE WHEN {BOOLEAN} THEN {T} END ; CASE {INTEGER} WHEN 1 THEN {T} WHEN {INTEGER} THEN {T} ELSE {T} END
      BOOLEAN {T} = {T} ; {T} <> {T} ; {T} < {T} ; {T} >= {T} ; {T} <= {T} ; {T} > {T} ; {T} IS NULL ; {T} IS NOT NULL ; {T} IS DISTINCT FROM {T} ; {T} IS NOT DISTINCT FROM {T}
      BOOLEAN {T} IN ({T}, {T}) ; {T} NOT IN ({T}, {T}) ; {T} BETWEEN {T} AND {T} ; {T} NOT BETWEEN SYMMETRIC {T} AND {T} ; {T} = ANY (ARRAY[{T}, {T}]) ; {INTEGER} <> ALL ('{1,2}') ; ({T}, {INTEGER}) < ({T}, {INTEGER}) ; ({T}, {INTEGER}) = ({T}, {INTEGER})
      BOOLEAN {BOOLEAN} AND {BOOLEAN} ; {BOOLEAN} OR {BOOLEAN} ; {BOOLEAN} OR {BOOLEAN} ; NOT {BOOLEAN} ; NOT ({BOOLEAN} AND {BOOLEAN}) ; {BOOLEAN} IS NOT TRUE ; {BOOLEAN} IS FALSE ; {BOOLEAN} IS UNKNOWN
      BOOLEAN {INTEGER} = {NUMERIC} ; {INTEGER} < {FLOAT} ; {NUMERIC} = {FLOAT} ; {DATE} <= {TIMESTAMP} ; {TIMESTAMP} > {TIMESTAMPTZ} ; {DATE} = {TIMESTAMPTZ}
      BOOLEAN {TEXT} LIKE 'a%' ; {TEXT} NOT ILIKE '%B_' ; {TEXT} LIKE {TEXT} ; {TEXT} SIMILAR TO '(a|b)+' ; {TEXT} ~ '^[a-c]+$' ; {TEXT} !~* 'b' ; starts_with({TEXT}, {TEXT}) ; {JSONB} ? {TEXT} ; {JSONB} @> {JSONB}
      INTEGER {INTEGER} + {INTEGER} ; {INTEGER} - {INTEGER} ; {INTEGER} * {INTEGER} ; {INTEGER} / nullif({INTEGER}, 0) ; {INTEGER} % 3 ; 0 - {INTEGER} ; abs({INTEGER}) ; {INTEGER} & {INTEGER} ; {INTEGER}::smallint ; {INTEGER}::bigint ; {INTEGER} / {INTEGER}
      INTEGER length({TEXT}) ; octet_length({TEXT}) ; position({TEXT} IN {TEXT}) ; ascii({TEXT}) ; {DATE} - {DATE} ; {NUMERIC}::bigint ; {FLOAT}::integer ; {BOOLEAN}::integer ; num_nulls({T}, {TEXT}) ; extract(dow FROM {TIMESTAMPTZ})::integer
      FLOAT {FLOAT} + {FLOAT} ; {FLOAT} - {INTEGER} ; {FLOAT}::float8 * {FLOAT} ; {FLOAT} / 4 ; floor({FLOAT}) ; round({FLOAT}) ; abs({FLOAT}) ; {INTEGER}::real ; date_part('minute', {TIMESTAMP}) ; ceil(sqrt(abs({FLOAT})))
      NUMERIC {NUMERIC} + {NUMERIC} ; {NUMERIC} - {INTEGER} ; {NUMERIC} * {NUMERIC} ; round({NUMERIC} / nullif({NUMERIC}, 0), 4) ; {NUMERIC} % 2 ; round({NUMERIC}, 1) ; trunc({NUMERIC}) ; ceil({NUMERIC}) ; - {NUMERIC} ; sign({NUMERIC})
      NUMERIC {INTEGER}::numeric ; {FLOAT}::numeric ; {NUMERIC}::numeric(18,1) ; coalesce({NUMERIC}, {INTEGER}) ; extract(epoch FROM {TIMESTAMPTZ}) ; extract(second FROM {TIMESTAMP}) ; extract(week FROM {DATE})
      TEXT {TEXT} || {TEXT} ; {TEXT} || {INTEGER} ; concat({TEXT}, {DATE}, {BOOLEAN}) ; concat_ws('-', {TEXT}, {UUID}) ; upper({TEXT}) ; lower({TEXT}) ; initcap({TEXT}) ; substring({TEXT} FROM {INTEGER}::integer FOR 2) ; left({TEXT}, {INTEGER}::integer) ; trim({TEXT}) ; lpad({TEXT}, 4, '*') ; reverse({TEXT})
      TEXT replace({TEXT}, {TEXT}, 'x') ; split_part({TEXT}, ' ', 2) ; md5({TEXT}) ; regexp_replace({TEXT}, '[ab]', '#', 'g') ; {TEXT}::varchar(2) ; {TEXT}::char(40) ; {INTEGER}::text ; {TIMESTAMPTZ}::text ; round({NUMERIC}, 2)::text ; to_char({TIMESTAMP}, 'YYYY-MM-DD HH24:MI') ; {JSONB} ->> 'a' ; {JSONB} #>> '{a,b,0}' ; jsonb_typeof({JSONB})
      DATE {DATE} + {INTEGER}::smallint ; {TIMESTAMP}::date ; {TIMESTAMPTZ}::date ; current_date
      TIMESTAMP {TIMESTAMP} + INTERVAL '1 month 3 hours' ; {DATE} - INTERVAL '1 day' ; date_trunc('month', {TIMESTAMP}) ; {TIMESTAMPTZ} AT TIME ZONE 'Asia/Kolkata' ; {TIMESTAMPTZ}::timestamp ; localtimestamp
      TIMESTAMPTZ {TIMESTAMPTZ} + INTERVAL '1 day' ; {TIMESTAMPTZ} - INTERVAL '20 seconds' ; date_trunc('minute', {TIMESTAMPTZ}) ; date_trunc('day', {TIMESTAMPTZ}) ; date_bin('10 seconds', {TIMESTAMPTZ}, '1900-01-01Z') ; {TIMESTAMP}::timestamptz ; {TIMESTAMPTZ}::timestamptz(0) ; now() ; now() - INTERVAL '15 seconds'
      INTERVAL {INTERVAL} + {INTERVAL} ; - {INTERVAL} ; {INTERVAL} * {INTEGER} ; {TIMESTAMPTZ} - {TIMESTAMPTZ} ; age({TIMESTAMP}, {TIMESTAMP}) ; make_interval(0, 0, 0, {INTEGER}::integer)
      NUMERIC round((sind({FLOAT} * 30) + cosd({INTEGER} * 60) + tand({INTEGER} * 2 + 45))::numeric, 7) ; round((asind({INTEGER} % 3 / 2.0) + acosd({INTEGER} % 2) + atan2d({INTEGER}, {INTEGER}) + atand({FLOAT}))::numeric, 7) ; round((asinh({FLOAT}) + acosh(abs({FLOAT}) + 1) + atanh({INTEGER} % 3 / 3.0))::numeric, 7)
      INTERVAL make_interval(mins => {INTEGER}::integer) ; make_interval(1, secs => {FLOAT}, days => {INTEGER}::integer)
      UUID md5({TEXT})::uuid
      TIME {TIME} + {INTERVAL} ; {TIMESTAMPTZ}::time
      INTEGERS ARRAY[{INTEGER}, {INTEGER}]::integer[] ; {INTEGERS} || {INTEGERS} ; array_append({INTEGERS}, {INTEGER}::integer) ; ({INTEGERS})[2:] ; array_remove({INTEGERS}, 1) ; ARRAY(SELECT e + 1 FROM unnest({INTEGERS}) e)
      TEXTS ARRAY[{TEXT}::text] ; string_to_array({TEXT}, ' ') ; {INTEGERS}::text[]
      BOOLEAN {INTEGER} = ANY ({INTEGERS}::integer[]) ; {TEXT}::text < ALL ({TEXTS}::text[]) ; {INTEGERS} @> {INTEGERS} ; {TEXTS} && {TEXTS} ; isfinite({DATE})
      INTEGER ({INTEGERS})[{INTEGER}] ; cardinality({TEXTS})
      TEXT array_to_string({TEXTS}, ',', '-') ; json_build_object('a', {TEXTS}) ->> 'a'
      JSONB {JSONB} -> 'a' ; {JSONB} -> 0 ; {JSONB} || {JSONB} ; to_jsonb({TEXT}) ; jsonb_build_object('a', {INTEGER})
      """;

  /** {D} is an optional DISTINCT, and {F} the optional FILTER or the OVER clause. */
  static final String AGGREGATES =
      """
      O min({D}{O}){F} ; max({O}){F}
      INTEGER count(*){F} ; count(*){F} ; count({D}{T}){F} ; (sum({D}{INTEGER}){F})::bigint ; bit_or({INTEGER}){F} ; bit_and({INTEGER}){F} ; bit_xor({D}{INTEGER}){F} ; regr_count({FLOAT}, {INTEGER}){F}
      BOOLEAN bool_and({BOOLEAN}){F} ; bool_or({D}{BOOLEAN}){F} ; every({BOOLEAN}){F}
      FLOAT sum({D}{FLOAT}::float8){F}
      NUMERIC sum({D}{NUMERIC}){F} ; sum({INTEGER}::bigint){F} ; round(avg({D}{INTEGER}){F}, 4) ; round(avg({NUMERIC}){F}, 4) ; round((avg({FLOAT}){F})::numeric, 7) ; round(var_samp({D}{NUMERIC}){F}, 3) ; round(stddev_pop({INTEGER}){F}, 3)
      NUMERIC round((stddev({FLOAT}){F} + 1e-8)::numeric, 3) ; round((covar_pop({FLOAT}, {INTEGER}){F} + 1e-8)::numeric, 3) ; round((corr({INTEGER}, {INTEGER}){F} + 1e-8)::numeric, 3) ; round((regr_slope({FLOAT}, {INTEGER}){F} + 1e-8)::numeric, 3)
      INTERVAL sum({INTERVAL}){F}
      TEXT (var_pop({D}{INTEGER}){F})::text ; (stddev_samp({INTEGER}){F})::text ; (avg({INTEGER}){F})::text
      """;

  /** {S} repeats the first operand, so that the order has no ties between different values. */
  static final String ORDERED_AGGREGATES =
      """
      TEXT string_agg({D}{TEXT}::text, ',' ORDER BY {S}::text DESC){F} ; string_agg(DISTINCT {TEXT}::varchar(40), ',' ORDER BY {S}::varchar(40)){F} ; string_agg({TEXT}, '' ORDER BY {T}, {S}){F}
      INTEGER count(DISTINCT ({T}, {INTEGER})){F}
      INTEGERS array_agg({D}{INTEGER}::integer ORDER BY {S}::integer DESC){F} ; percentile_disc(ARRAY[0.25, 1]) WITHIN GROUP (ORDER BY {INTEGER}::integer){F}
      TEXTS array_agg(DISTINCT {TEXT}::text){F} ; array_agg({TEXT}::text ORDER BY {T}, {S}::text){F}
      JSONB jsonb_agg({D}{INTEGER} ORDER BY {S} DESC){F} ; jsonb_agg(DISTINCT {DATE}){F} ; jsonb_object_agg(coalesce({TEXT}::text, ''), length(coalesce({S}::text, ''))){F}
      FLOAT percentile_cont(0.25) WITHIN GROUP (ORDER BY {FLOAT}){F} ; percentile_cont(0.5) WITHIN GROUP (ORDER BY {INTEGER} DESC){F}
      T percentile_disc(0.5) WITHIN GROUP (ORDER BY {T}){F} ; mode() WITHIN GROUP (ORDER BY {T}){F}
      """;

  /** The window functions whose result is the same for all peers. */
  static final String RANKS =
      """
      INTEGER rank(){F} ; dense_rank(){F}
      NUMERIC round((percent_rank(){F})::numeric, 7) ; round((cume_dist(){F})::numeric, 7)
      """;

  /** The window functions that need a total order. */
  static final String POSITIONS =
      """
      INTEGER row_number(){F} ; ntile(3){F}
      T lag({T}){F} ; lead({T}, 2){F} ; lag({T}, 1, {T}){F} ; lead({T}, {INTEGER}::integer){F} ; first_value({T}){F} ; last_value({T}){F} ; nth_value({T}, 2){F}
      TEXT string_agg({TEXT}, ','){F}
      """;

  /** Predicates on the column {C} and the clock. */
  static final List<String> TIME_PREDICATES =
      List.of(
          "{C} > now() - INTERVAL '30 seconds'",
          "{C} >= now() - INTERVAL '12 seconds'",
          "now() < {C} + INTERVAL '1 minute'",
          "now() - {C} <= INTERVAL '45 seconds'",
          "{C} < now() - INTERVAL '5 seconds'",
          "{C} BETWEEN now() - INTERVAL '40 seconds' AND now() - INTERVAL '5 seconds'",
          "date_trunc('minute', {C}) > now() - INTERVAL '70 seconds'",
          "date_bin('10 seconds', {C}, '1900-01-01Z') >= now() - INTERVAL '35 seconds'",
          "{C} >= date_trunc('minute', now())",
          "{C} > now() - INTERVAL '1 day'",
          "{C}::timestamptz(0) > now() - INTERVAL '20 seconds'",
          "{C}::date = current_date");

  private static final Map<String, List<String>> CACHE = new ConcurrentHashMap<>();

  private Templates() {}

  /** Returns the templates with the result {@code type}, in which {T} and {O} can remain. */
  static List<String> findTemplates(String table, SqlType type) {
    return CACHE.computeIfAbsent(
        type + table,
        _ -> {
          List<String> templates = new ArrayList<>();
          boolean hasExtremes =
              !Set.of(SqlType.BOOLEAN, SqlType.UUID, SqlType.JSONB).contains(type);
          for (String line : table.lines().toList()) {
            String result = line.substring(0, line.indexOf(' '));
            if (result.equals(type.name())
                || result.equals("T")
                || (result.equals("O") && hasExtremes)) {
              templates.addAll(
                  List.of(
                      line.substring(result.length() + 1)
                          .replace("{" + result + "}", "{" + type + "}")
                          .split(" ; ")));
            }
          }
          return templates;
        });
  }
}
