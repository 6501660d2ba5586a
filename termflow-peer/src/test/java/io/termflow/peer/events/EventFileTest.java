package io.termflow.peer.events;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.benchmark.Benchmark;
import io.termflow.benchmark.workload.CsvBuffer;
import io.termflow.benchmark.workload.FreightGenerator;
import io.termflow.benchmark.workload.Schema;
import io.termflow.benchmark.workload.Step;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class EventFileTest {
  @Test
  void eachRegionHasTheValuesOfTheCsv(@TempDir Path directory) throws IOException {
    Schema schema = Schema.read(Benchmark.getFreightDirectory(), Pattern.compile(".*"), 1);
    var source = new FreightGenerator(7, 20_000, 1);
    EventFileWriter.writeTables(schema, source, directory);
    var csv = new CsvBuffer();
    for (String table : List.of("gps_events", "shipment_events", "customs_events")) {
      EventFile file = EventFile.open(directory.toString(), table);
      int regionIndex = Column.findIndex(file.getColumns(), EventFile.REGION_COLUMN);
      Step lastStep =
          source.getSteps().stream().filter(step -> step.table().equals(table)).toList().getLast();
      source.writePayload(lastStep, EventFileWriter.LOAD_START, csv);
      int block = file.getBlockCount() - 1;
      assertEquals(lastStep.scheduledNanos(), file.getScheduledNanos(block));
      for (int region = 0; region < EventFile.REGION_COUNT; region++) {
        long offset = file.getStartOffset(block, region);
        for (String[] fields : csv.getText().lines().map(line -> line.split(",", -1)).toList()) {
          if (Integer.parseInt(fields[regionIndex]) == region) {
            for (int field = 0; field < fields.length; field++) {
              checkValue(fields[field], file, file.getColumns().get(field), offset);
            }
            offset += file.getRowBytes();
          }
        }
        assertEquals(file.getEndOffset(block, region), offset);
      }
    }
  }

  private static void checkValue(String text, EventFile file, Column column, long rowOffset) {
    long offset = rowOffset + column.offset();
    switch (column.kind()) {
      case INTEGER ->
          assertEquals(
              text.isEmpty() ? Integer.MIN_VALUE : Integer.parseInt(text), file.getInt(offset));
      case DICTIONARY_CODE -> assertEquals(text, file.getDictionary().get(file.getInt(offset)));
      case SCALED_LONG ->
          assertEquals(
              text.isEmpty()
                  ? Long.MIN_VALUE
                  : new BigDecimal(text).movePointRight(column.scale()).longValueExact(),
              file.getLong(offset));
      case DOUBLE ->
          assertEquals(Double.parseDouble(text), Double.longBitsToDouble(file.getLong(offset)));
      case EPOCH_MILLIS ->
          assertEquals(Instant.parse(text.replace(' ', 'T')).toEpochMilli(), file.getLong(offset));
    }
  }
}
