package io.termflow.connector.kafka;

/** A registry has returned a schema that cannot decode a table's records. */
final class InvalidSchemaException extends Exception {
  private static final long serialVersionUID = 1;

  InvalidSchemaException(String message) {
    super(message);
  }
}
