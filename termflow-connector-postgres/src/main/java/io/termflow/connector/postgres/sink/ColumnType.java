package io.termflow.connector.postgres.sink;

/** The type of a column in the target, as {@code pg_attribute} has it. */
record ColumnType(long oid, int modifier) {
  private static final long NUMERIC_OID = 1700;

  boolean isNumeric() {
    return oid == NUMERIC_OID;
  }

  /** Returns the name for a cast, quoted by the server. */
  String loadName(TargetSession session) {
    return session.queryRows("SELECT format_type(?::oid, ?)", oid, modifier).getFirst().getFirst();
  }
}
