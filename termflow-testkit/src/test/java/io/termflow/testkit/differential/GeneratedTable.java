package io.termflow.testkit.differential;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A random table, whose first {@code keyLength} columns are its primary key, and its changes. */
record GeneratedTable(String name, List<Term> columns, int keyLength, String definition) {
  static GeneratedTable createTable(String name, int keyLength, Choices choices) {
    List<SqlType> types =
        new ArrayList<>(
            List.of(
                SqlType.INTEGER,
                choices.chooseItem(
                    List.of(
                        SqlType.INTEGER, SqlType.TEXT, SqlType.TEXT, SqlType.DATE, SqlType.UUID)),
                SqlType.INTEGER,
                SqlType.TIMESTAMPTZ));
    types.addAll(choices.createList(2, 4, () -> SqlType.chooseType(choices)));
    List<Term> columns =
        IntStream.range(0, types.size())
            .mapToObj(index -> new Term(index == 2 ? "\"Col 2\"" : "c" + index, types.get(index)))
            .toList();
    List<String> elements = new ArrayList<>();
    for (Term column : columns) {
      elements.add(
          column.sql()
              + " "
              + choices.chooseAlternative(column.type().declarations)
              + (choices.isChosen(25) ? " NOT NULL" : "")
              + (choices.isChosen(15)
                  ? " DEFAULT '" + column.type().createValue(choices) + "'"
                  : ""));
    }
    if (keyLength > 0) {
      elements.add(
          "PRIMARY KEY (" + String.join(", ", Term.getTexts(columns.subList(0, keyLength))) + ")");
    }
    return new GeneratedTable(
        name,
        columns,
        keyLength,
        "CREATE TABLE " + name + " (" + String.join(", ", elements) + ")");
  }

  /** Returns a statement that can violate a constraint, in which case it changes nothing. */
  String createChange(Choices choices, Instant time, boolean isLarge) {
    if (keyLength > 0 && choices.isChosen(isLarge ? 10 : 45)) {
      Term column = choices.chooseItem(columns);
      String condition =
          " WHERE "
              + column.sql()
              + choices.chooseAlternative(" = | = | = | < | >= ")
              + createValue(column, choices, time);
      Term target = choices.chooseItem(columns);
      String value =
          target.type() == SqlType.INTEGER
                  && choices.isChosen(50)
                  && columns.indexOf(target) >= keyLength
              ? target.sql() + " + 1"
              : createValue(target, choices, time);
      return (choices.isChosen(35)
              ? "DELETE FROM " + name
              : "UPDATE " + name + " SET " + target.sql() + " = " + value)
          + condition;
    }
    List<String> rows =
        choices.createList(
            1,
            keyLength > 0 ? 1 : isLarge ? 60 : 3,
            () ->
                columns.stream()
                    .map(
                        column ->
                            isLarge && column.type() == SqlType.INTEGER && choices.isChosen(80)
                                ? Integer.toString(choices.chooseNumber(1, 150))
                                : createValue(column, choices, time))
                    .collect(Collectors.joining(", ", "(", ")")));
    String insert = "INSERT INTO " + name + " VALUES " + String.join(", ", rows);
    if (keyLength == 0) {
      return choices.isChosen(15) ? insert + ", " + rows.getFirst() : insert;
    }
    String assignments =
        columns.stream()
            .skip(keyLength)
            .map(column -> column.sql() + " = excluded." + column.sql())
            .collect(Collectors.joining(", "));
    return insert
        + choices.chooseItem(
            List.of(
                "",
                " ON CONFLICT DO NOTHING",
                " ON CONFLICT ON CONSTRAINT " + name + "_pkey DO UPDATE SET " + assignments));
  }

  private String createValue(Term column, Choices choices, Instant time) {
    boolean isNullable =
        columns.indexOf(column) >= keyLength
            && !definition.matches(".*" + column.sql() + " [a-z ]+(\\([\\d,]+\\))? NOT NULL.*");
    if (isNullable && choices.isChosen(15)) {
      return "NULL";
    }
    if (column.type() != SqlType.TIMESTAMPTZ || choices.isChosen(10)) {
      return "'" + column.type().createValue(choices) + "'";
    }
    return createRecentTime(choices, time);
  }

  /** Returns a literal between 130 seconds before {@code time} and 10 seconds after it. */
  static String createRecentTime(Choices choices, Instant time) {
    // Most times are a whole second or one microsecond beside it, where windows begin and end.
    long micros =
        choices.isChosen(25) ? choices.chooseNumber(0, 999_999) : choices.chooseNumber(-1, 1);
    return "'"
        + time.minusSeconds(
                choices.isChosen(30) ? choices.chooseNumber(-10, 130) : choices.chooseNumber(0, 31))
            .plusNanos(1000 * micros)
        + "'";
  }
}
