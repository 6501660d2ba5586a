package io.termflow.frontend.changelog;

/** A change log can never be continued exactly. */
final class RecordingStoppedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  RecordingStoppedException(String message) {
    super(message, null, false, false);
  }
}
