package io.termflow.sql.planner;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.model.Relation;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

class FreightViewsTest {
  private static final Path WORKLOAD =
      Path.of(System.getProperty("termflow.root"), "workloads", "freight");

  @TestFactory
  Stream<DynamicTest> everyShapeEqualsTheReference() throws IOException {
    return readViews().entrySet().stream()
        .filter(view -> view.getKey().matches(".*_(r0|all0)"))
        .map(
            view ->
                DynamicTest.dynamicTest(
                    view.getKey(),
                    () ->
                        assertTrue(
                            ViewChecker.checkView(
                                    createDatabase(),
                                    view.getValue(),
                                    FreightViewsTest::changeRows,
                                    1)
                                > 0,
                            "the view was always empty")));
  }

  @Test
  void everyViewHasAnExchangeAndNoClockJoin() throws IOException {
    TestDatabase database = createDatabase();
    Map<String, String> views = readViews();
    assertEquals(300, views.size());
    views.forEach(
        (name, sql) -> {
          String plan = database.explainView(sql);
          assertTrue(
              plan.contains("Exchange") && !plan.contains("Clock") && !plan.contains("Window"),
              plan);
          assertEquals(name.startsWith("exceptions"), plan.contains("TemporalFilter"), plan);
          assertEquals(
              name.matches(".*_r\\d+"),
              plan.contains("filter=") && plan.contains("region_id = "),
              plan);
        });
  }

  static TestDatabase createDatabase() throws IOException {
    return new TestDatabase(Files.readString(WORKLOAD.resolve("schema.sql")), "UTC");
  }

  static Map<String, String> readViews() throws IOException {
    Matcher matcher =
        Pattern.compile("VIEW (\\w+) AS (.*);")
            .matcher(Files.readString(WORKLOAD.resolve("views.sql")));
    return matcher
        .results()
        .collect(
            Collectors.toMap(
                match -> match.group(1),
                match -> match.group(2),
                (first, _) -> first,
                LinkedHashMap::new));
  }

  private static void changeRows(TestDatabase database, Random random, Instant time) {
    for (Relation.Table table : database.getTables()) {
      for (int count = table.primaryKey().isEmpty() ? 40 : 3; count > 0; count--) {
        int rowIndex = database.getRows(table.id()).size();
        database.upsertRow(
            table.name(),
            table.columns().stream()
                .map(
                    column ->
                        !column.isNotNull() && random.nextInt(4) == 0
                            ? null
                            : createValue(table.name(), column.name(), rowIndex, random, time))
                .toArray(String[]::new));
      }
    }
  }

  private static String createValue(
      String table, String column, int rowIndex, Random random, Instant time) {
    return switch (column) {
      case "ping_id", "event_id" -> Integer.toString(rowIndex);
      case "event_time", "promised_time" -> ViewChecker.createEventTime(random, time);
      case "region_id" -> random.nextInt(4) == 0 ? "1" : "0";
      case "latitude" -> Double.toString(41.5 + random.nextDouble());
      case "longitude" -> Double.toString(1.5 + random.nextDouble());
      case "speed_kph" -> Integer.toString(random.nextInt(15) * 11);
      case "weight_kg", "duty_eur" -> BigDecimal.valueOf(random.nextInt(60_000), 2).toString();
      case "shipment_id", "cargo_temp_c" -> Integer.toString(random.nextInt(15));
      case "tier" -> chooseValue(random, "gold gold silver");
      case "status" ->
          chooseValue(
              random,
              table.equals("customs_events")
                  ? "assessed cleared held held"
                  : "created picked_up at_depot in_transit at_border out_for_delivery delivered exception");
      default -> Integer.toString(random.nextInt(7));
    };
  }

  private static String chooseValue(Random random, String choices) {
    List<String> values = List.of(choices.split(" ", -1));
    return values.get(random.nextInt(values.size()));
  }
}
