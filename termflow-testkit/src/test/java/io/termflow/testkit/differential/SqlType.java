package io.termflow.testkit.differential;

import java.util.List;

/**
 * A family of types whose members are interchangeable in expressions. The few values make joins
 * match and groups collide; floats are dyadic, so that their sums are exact in any order.
 */
enum SqlType {
  BOOLEAN("boolean", "true|false"),
  INTEGER("integer|integer|bigint|smallint", "0|1|1|2|2|3|4|-1|7|-20"),
  FLOAT("double precision|double precision|real", "0|-0|1|2|0.5|-1.25|3|100.75"),
  NUMERIC(
      "numeric(9,2)|numeric(9,2)|numeric(5,0)|numeric(18,6)|numeric(30,4)|numeric",
      "0|1|1.0|1.00|2|2.5|-0.75|3.125|1234.56"),
  TEXT(
      "text|text|text|varchar(40)|char(40)",
      "a|a|b|ab|B||abc| a b |é|12|a_%|z€😀|a value longer than sixteen bytes"),
  DATE("date", "2027-01-31|2027-02-01|2027-03-14|2024-02-29|1969-12-31|infinity|-infinity"),
  TIMESTAMP(
      "timestamp|timestamp|timestamp(0)",
      "2027-01-31 23:59:59.5|2027-02-01 00:00:00|2027-03-14 04:30:00|2024-02-29 12:00:01.000001|1969-12-31 23:00:00|infinity|-infinity"),
  TIMESTAMPTZ(
      "timestamptz|timestamptz|timestamptz(3)|timestamptz(0)",
      "2027-02-01 00:00:00+00|2027-01-31 19:00:00-05|2027-03-14 07:00:00+00|2020-06-30 10:11:12.131415+02|infinity|-infinity"),
  INTERVAL(
      "interval",
      "0|1 day|24 hours|1 month|30 days|10 seconds|-90 minutes|1 year 2 days 00:00:03.5"),
  TIME("time|time|time(0)", "00:00|08:30|08:30:00.5|23:59:59.999999"),
  INTEGERS("integer[]", "{}|{1}|{1}|{1,2}|{2,1}|{1,NULL}|{-20,7,7}"),
  TEXTS("text[]", "{}|{a}|{a,b}|{NULL}|{\"\",é}"),
  UUID(
      "uuid",
      "00000000-0000-0000-0000-000000000001|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|ffffffff-0000-4000-8000-000000000000"),
  JSONB(
      "jsonb",
      "{\"a\": 1}|{\"b\": \"x\", \"a\": 2}|{\"a\": {\"b\": [1, null]}}|[1, \"a\"]|null|3|3.0|\"a\"|{}|true");

  final String declarations;
  private final String values;

  SqlType(String declarations, String values) {
    this.declarations = declarations;
    this.values = values;
  }

  /** Integers are the most frequent, as they are in keys. */
  static SqlType chooseType(Choices choices) {
    return choices.isChosen(25) ? INTEGER : choices.chooseItem(List.of(values()));
  }

  String createValue(Choices choices) {
    return choices.chooseAlternative(values);
  }

  String createLiteral(Choices choices) {
    if (choices.isChosen(4)) {
      return "NULL::" + choices.chooseAlternative(declarations);
    }
    String value = createValue(choices);
    boolean isBare = this == BOOLEAN || this == INTEGER || (this == NUMERIC && value.contains("."));
    return isBare
        ? (value.startsWith("-") ? "(" + value + ")" : value)
        : "'" + value + "'::" + choices.chooseAlternative(declarations);
  }
}
