package io.termflow.benchmark.reads;

/** A query that returns vehicle_id, driver_id, report_count and score. */
enum ReadKind {
  KEY("SELECT * FROM vehicles WHERE vehicle_id = ?"),
  DRIVER("SELECT * FROM vehicles WHERE driver_id = ?"),
  RANGE("SELECT * FROM vehicles WHERE vehicle_id BETWEEN ? AND ?"),
  PAGE("SELECT * FROM vehicles WHERE vehicle_id >= ? ORDER BY vehicle_id LIMIT 100"),
  TOP("SELECT * FROM vehicles WHERE score < ? ORDER BY score DESC LIMIT 100"),
  JOIN(
      "SELECT vehicle_id, first_vehicle_id / 10, report_count, score FROM vehicles JOIN drivers USING (driver_id) WHERE vehicle_id = ?"),
  TOP_JOIN(
      "SELECT vehicle_id, first_vehicle_id / 10, report_count, score FROM vehicles JOIN drivers USING (driver_id) WHERE score < ? ORDER BY score DESC LIMIT 100");

  static final int PAGE_ROW_COUNT = 100;

  final String query;

  ReadKind(String query) {
    this.query = query;
  }
}
