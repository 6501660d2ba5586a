package io.termflow.frontend.changelog;

/** The view no longer has an epoch that its change log needs. */
final class EpochsLostException extends RuntimeException {
  private static final long serialVersionUID = 1;

  EpochsLostException() {
    super(null, null, false, false);
  }
}
