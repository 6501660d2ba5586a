package io.termflow.benchmark.workload;

import java.util.List;
import java.util.SplittableRandom;

/** Formats the freight traffic for one schema. The caller appends each event's time. */
interface FreightRows {
  /** A table with a primary key, which is loaded before the events. */
  record ReferenceTable(String name, int rowCount) {}

  List<ReferenceTable> getReferenceTables();

  /** Returns the tables of position, shipment and customs events, in that order. */
  List<String> getEventTables();

  /** Returns the reference tables that change during the load. */
  List<String> getUpdatedTables();

  void writeReferenceRow(String table, int key, CsvBuffer output);

  void writePosition(
      long eventId, long tracker, double elapsedSeconds, SplittableRandom random, CsvBuffer output);

  void writeShipmentEvent(long eventId, long nowMicros, CsvBuffer output);

  void writeCustomsEvent(long eventId, SplittableRandom random, CsvBuffer output);

  /** Returns a statement that changes one row of {@code table}. */
  String createUpdate(String table, SplittableRandom random);
}
