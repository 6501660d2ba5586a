package io.termflow.testkit.differential;

import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Termflow, in process or as a cluster. */
interface TestedDatabase extends AutoCloseable {
  /** A view, or a one-off query that runs again for each read. */
  interface Subject {
    /** Returns the value of now() for the next {@link #readAnswer}, or null if it is unknown. */
    @Nullable Instant beginRead() throws SQLException;

    Answer readAnswer() throws SQLException;

    /** Returns whether the last answer was an error that a later epoch can retract. */
    default boolean hasFailingRows() {
      return false;
    }

    /** Names the planner rules and operator variants that the view uses, if they are known. */
    default Set<String> listPlanFeatures() {
      return Set.of();
    }

    /** Restores a view from its checkpoint, with {@code taskCount} tasks. */
    default void resetView(int taskCount) throws SQLException {}
  }

  void createTable(String definition) throws SQLException;

  /** Lets time pass, and returns the new time. */
  Instant advanceTime(Random random);

  /** Applies {@code statements}, which {@code reference} has already executed. */
  void applyChanges(List<String> statements, ReferenceDatabase reference) throws SQLException;

  /** A view that is not read after every call of {@link #applyChanges} must not be used again. */
  Subject createView(String sql, int taskCount, Random random) throws SQLException;

  Subject createQuery(String sql);

  @Override
  void close() throws SQLException;
}
