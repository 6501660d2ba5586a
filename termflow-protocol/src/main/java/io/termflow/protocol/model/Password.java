package io.termflow.protocol.model;

import io.termflow.core.schema.StoredName;

/** The password of a role. The password itself is never stored. */
public sealed interface Password {
  /** No password matches. Only a frontend without credentials admits the role. */
  @StoredName("NoPassword")
  record NoPassword() implements Password {}

  /** The administrator password in the frontend's credentials, if it has credentials. */
  @StoredName("CredentialsPassword")
  record CredentialsPassword() implements Password {}

  /** {@code verifier} is a SCRAM-SHA-256 verifier in PostgreSQL's text format. */
  @StoredName("StoredPassword")
  record StoredPassword(String verifier) implements Password {
    @Override
    public String toString() {
      return "StoredPassword[hidden]";
    }
  }
}
