package io.termflow.protocol.model;

/** The password of a role. The password itself is never stored. */
public sealed interface Password {
  /** No password matches. Only a frontend without credentials admits the role. */
  record NoPassword() implements Password {}

  /** The administrator password in the frontend's credentials, if it has credentials. */
  record CredentialsPassword() implements Password {}

  /** {@code verifier} is a SCRAM-SHA-256 verifier in PostgreSQL's text format. */
  record StoredPassword(String verifier) implements Password {
    @Override
    public String toString() {
      return "StoredPassword[hidden]";
    }
  }
}
