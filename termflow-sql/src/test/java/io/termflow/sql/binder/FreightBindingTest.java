package io.termflow.sql.binder;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.protocol.model.Relation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class FreightBindingTest {
  @Test
  void bindsAndPlansEveryView() throws IOException {
    Path directory = Path.of(System.getProperty("termflow.root"), "workloads", "freight");
    TestCatalog catalog =
        new TestCatalog()
            .executeScript(Files.readString(directory.resolve("schema.sql")))
            .executeScript(Files.readString(directory.resolve("views.sql")));

    assertEquals(
        300, catalog.getRelations().stream().filter(Relation.View.class::isInstance).count());
    Relation view = catalog.findRelation(null, "carrier_speed_r0");
    assertEquals(
        List.of("window_start", "carrier_id", "ping_count", "avg_speed", "max_speed"),
        view.columns().stream().map(Relation.ColumnDefinition::name).toList());
    assertEquals(
        List.of(
            TypeKind.TIMESTAMPTZ,
            TypeKind.INTEGER,
            TypeKind.BIGINT,
            TypeKind.NUMERIC,
            TypeKind.SMALLINT),
        view.getColumnTypes().stream().map(DataType::kind).toList());
  }
}
