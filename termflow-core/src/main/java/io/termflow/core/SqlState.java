package io.termflow.core;

/** PostgreSQL's SQLSTATE codes. Constants are serialized by name, so add them anywhere. */
public enum SqlState {
  WARNING("01000"),
  PRIVILEGE_NOT_REVOKED("01006"),
  PRIVILEGE_NOT_GRANTED("01007"),
  CONNECTION_FAILURE("08006"),
  PROTOCOL_VIOLATION("08P01"),
  FEATURE_NOT_SUPPORTED("0A000"),
  INVALID_GRANT_OPERATION("0LP01"),
  CARDINALITY_VIOLATION("21000"),
  STRING_DATA_RIGHT_TRUNCATION("22001"),
  NUMERIC_VALUE_OUT_OF_RANGE("22003"),
  NULL_VALUE_NOT_ALLOWED("22004"),
  INVALID_DATETIME_FORMAT("22007"),
  DATETIME_FIELD_OVERFLOW("22008"),
  INVALID_TIME_ZONE_DISPLACEMENT_VALUE("22009"),
  SUBSTRING_ERROR("22011"),
  DIVISION_BY_ZERO("22012"),
  INTERVAL_FIELD_OVERFLOW("22015"),
  INVALID_PRECEDING_OR_FOLLOWING_SIZE("22013"),
  INVALID_ARGUMENT_FOR_NTILE_FUNCTION("22014"),
  INVALID_ARGUMENT_FOR_NTH_VALUE_FUNCTION("22016"),
  INVALID_REGULAR_EXPRESSION("2201B"),
  INVALID_ARGUMENT_FOR_LOGARITHM("2201E"),
  INVALID_ARGUMENT_FOR_POWER_FUNCTION("2201F"),
  INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION("2201G"),
  INVALID_ROW_COUNT_IN_LIMIT_CLAUSE("2201W"),
  INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE("2201X"),
  ARRAY_SUBSCRIPT_ERROR("2202E"),
  CHARACTER_NOT_IN_REPERTOIRE("22021"),
  INVALID_PARAMETER_VALUE("22023"),
  INVALID_ESCAPE_SEQUENCE("22025"),
  INVALID_TEXT_REPRESENTATION("22P02"),
  INVALID_BINARY_REPRESENTATION("22P03"),
  BAD_COPY_FILE_FORMAT("22P04"),
  UNTRANSLATABLE_CHARACTER("22P05"),
  INTEGRITY_CONSTRAINT_VIOLATION("23000"),
  NOT_NULL_VIOLATION("23502"),
  UNIQUE_VIOLATION("23505"),
  ACTIVE_SQL_TRANSACTION("25001"),
  READ_ONLY_SQL_TRANSACTION("25006"),
  NO_ACTIVE_SQL_TRANSACTION("25P01"),
  IN_FAILED_SQL_TRANSACTION("25P02"),
  INVALID_SQL_STATEMENT_NAME("26000"),
  INVALID_AUTHORIZATION_SPECIFICATION("28000"),
  INVALID_PASSWORD("28P01"),
  DEPENDENT_OBJECTS_STILL_EXIST("2BP01"),
  INVALID_CURSOR_NAME("34000"),
  INVALID_SAVEPOINT_SPECIFICATION("3B001"),
  INVALID_CATALOG_NAME("3D000"),
  INVALID_SCHEMA_NAME("3F000"),
  SERIALIZATION_FAILURE("40001"),
  /** The client can repeat its transaction, but a node must not repeat the request. */
  WRITE_CONFLICT("40001"),
  /** A change was not applied, because its statement was bound to an older catalog. */
  STALE_CATALOG("40001"),
  STATEMENT_COMPLETION_UNKNOWN("40003"),
  INSUFFICIENT_PRIVILEGE("42501"),
  SYNTAX_ERROR("42601"),
  DUPLICATE_COLUMN("42701"),
  AMBIGUOUS_COLUMN("42702"),
  UNDEFINED_COLUMN("42703"),
  UNDEFINED_OBJECT("42704"),
  DUPLICATE_OBJECT("42710"),
  DUPLICATE_ALIAS("42712"),
  AMBIGUOUS_FUNCTION("42725"),
  GROUPING_ERROR("42803"),
  DATATYPE_MISMATCH("42804"),
  WRONG_OBJECT_TYPE("42809"),
  CANNOT_COERCE("42846"),
  UNDEFINED_FUNCTION("42883"),
  RESERVED_NAME("42939"),
  UNDEFINED_TABLE("42P01"),
  UNDEFINED_PARAMETER("42P02"),
  DUPLICATE_CURSOR("42P03"),
  DUPLICATE_PREPARED_STATEMENT("42P05"),
  DUPLICATE_SCHEMA("42P06"),
  DUPLICATE_TABLE("42P07"),
  AMBIGUOUS_ALIAS("42P09"),
  INVALID_COLUMN_REFERENCE("42P10"),
  INVALID_TABLE_DEFINITION("42P16"),
  INVALID_OBJECT_DEFINITION("42P17"),
  INDETERMINATE_DATATYPE("42P18"),
  WINDOWING_ERROR("42P20"),
  DISK_FULL("53100"),
  OUT_OF_MEMORY("53200"),
  TOO_MANY_CONNECTIONS("53300"),
  PROGRAM_LIMIT_EXCEEDED("54000"),
  STATEMENT_TOO_COMPLEX("54001"),
  OBJECT_NOT_IN_PREREQUISITE_STATE("55000"),
  /** A view has no first epoch, because a suspension keeps its inputs at different prefixes. */
  INPUT_SUSPENDED("55000"),
  /** A view was not replaced, because its readers have seen more input than its replacement has. */
  REPLACEMENT_BEHIND("55000"),
  /** A view reaches a table by paths that start at different offsets. */
  INPUT_RANGES_DIFFER("55000"),
  /**
   * The time of a view that uses now() comes from clocks that were ahead, and are now corrected.
   */
  VIEW_TIME_AHEAD("55000"),
  OBJECT_IN_USE("55006"),
  CANT_CHANGE_RUNTIME_PARAM("55P02"),
  QUERY_CANCELED("57014"),
  ADMIN_SHUTDOWN("57P01"),
  /** The node cannot serve now, for example because it is not the leader. Nothing was changed. */
  CANNOT_CONNECT_NOW("57P03"),
  /** No log server has confirmed a catalog change, which therefore was not made. */
  LOG_UNAVAILABLE("57P03"),
  /** The log group does not serve the partition now. Ask the coordinator for its group. */
  PARTITION_MOVED("57P03"),
  IO_ERROR("58030"),
  CONFIG_FILE_ERROR("F0000"),
  INTERNAL_ERROR("XX000"),
  DATA_CORRUPTED("XX001");

  private final String code;

  SqlState(String code) {
    this.code = code;
  }

  public String getCode() {
    return code;
  }

  /** Returns whether repeating the operation can succeed: classes 08, 40 and 57P. */
  public boolean isRetryable() {
    return this != WRITE_CONFLICT
        && this != STALE_CATALOG
        && this != LOG_UNAVAILABLE
        && (code.startsWith("08") || code.startsWith("40") || code.startsWith("57P"));
  }

  /**
   * Returns whether the values of a statement's rows cause the error: a cardinality, data or
   * constraint violation.
   */
  public boolean isDataError() {
    return code.startsWith("21") || code.startsWith("22") || code.startsWith("23");
  }
}
