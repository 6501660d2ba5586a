package io.termflow.testkit.differential;

import java.time.Instant;
import java.util.List;

/** Generates the tables, queries and changes of one seed. */
interface Scenario {
  int getEpochCount();

  List<String> listTableDefinitions();

  QueryGenerator.Query createQuery();

  /** Returns the statements of one epoch. One that violates a constraint is skipped. */
  List<String> createChanges(Instant time);

  /** Returns whether {@code sql} fails on the same data in every order of evaluation. */
  default boolean hasDeterministicErrors(String sql) {
    return false;
  }
}
