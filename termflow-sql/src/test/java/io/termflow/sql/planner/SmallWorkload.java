package io.termflow.sql.planner;

import io.termflow.core.batch.Value;
import io.termflow.protocol.model.Relation;
import java.time.Instant;
import java.util.List;
import java.util.Random;

/** Two mutable tables and a stream, with small domains and many NULLs. */
final class SmallWorkload {
  static final String SCHEMA =
      """
      CREATE TABLE t (id integer PRIMARY KEY, a integer, b smallint, s text, n numeric(6,2));
      CREATE TABLE u (id integer PRIMARY KEY, a integer, b bigint, s text, f double precision);
      CREATE TABLE e (id integer NOT NULL, a integer, b integer NOT NULL, s text, ts timestamptz);
      """;

  private SmallWorkload() {}

  static TestDatabase createDatabase() {
    return new TestDatabase(SCHEMA, "UTC");
  }

  static void changeRows(TestDatabase database, Random random, Instant time) {
    for (Relation.Table table : database.getTables()) {
      List<List<Value>> rows = database.getRows(table.id());
      boolean isStream = table.primaryKey().isEmpty();
      for (int count = random.nextInt(6); count > 0; count--) {
        if (!isStream && !rows.isEmpty() && random.nextInt(3) == 0) {
          database.deleteRow(table, rows.get(random.nextInt(rows.size())));
          continue;
        }
        String last =
            isStream
                ? ViewChecker.createEventTime(random, time)
                : Double.toString((random.nextInt(9) - 2) / 4.0);
        database.upsertRow(
            table.name(),
            Integer.toString(isStream ? rows.size() : random.nextInt(10)),
            chooseNull(random, random.nextInt(4)),
            isStream ? Integer.toString(random.nextInt(5)) : chooseNull(random, random.nextInt(5)),
            chooseNull(random, "s" + random.nextInt(3)),
            chooseNull(random, last));
      }
    }
  }

  private static String chooseNull(Random random, Object value) {
    return random.nextInt(7) == 0 ? null : value.toString();
  }
}
