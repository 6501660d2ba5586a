package io.termflow.peer.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.benchmark.Benchmark;
import io.termflow.benchmark.workload.Schema;
import io.termflow.peer.events.EventFile;
import java.io.IOException;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

final class QueryTemplatesTest {
  @Test
  void everyFreightViewGetsItsOwnParametersAndRegion() throws IOException {
    var templates = new QueryTemplates("freight");
    Map<String, FlinkQuery> queries =
        Schema.read(Benchmark.getFreightDirectory(), Pattern.compile(".*"), 1).views().stream()
            .collect(Collectors.toMap(Schema.View::name, templates::translateView));

    assertEquals(300, queries.size());
    assertTrue(queries.values().stream().noneMatch(query -> query.sql().contains("$")));
    assertEquals(11, queries.get("speeding_r11").region());
    assertEquals(EventFile.ALL_REGIONS, queries.get("speeding_all2").region());
    assertTrue(queries.get("speeding_all2").sql().contains("speed_kph > 135"));
    assertTrue(queries.get("geofence_all5").sql().contains("(latitude - 47) + (longitude - 8)"));
  }
}
