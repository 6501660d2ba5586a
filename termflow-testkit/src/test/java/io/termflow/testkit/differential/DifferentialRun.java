package io.termflow.testkit.differential;

import java.sql.SQLException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Function;

/** One seed: a schema, its changes over several epochs, and queries that are checked at each. */
final class DifferentialRun {
  static final int QUERY_COUNT = 10;

  private static final int PROGRESS_SEED_COUNT = 100;
  private static final int MAX_QUERY_LENGTH = 3000;

  private static final List<String> ZONES =
      List.of("UTC", "UTC", "America/New_York", "Asia/Kolkata");

  /** The checks of one query, as a view and as a one-off query. */
  private final class Check {
    final QueryGenerator.Query query;
    final TestedDatabase.Subject view;
    boolean isViewFailed;
    boolean hasRows;
    boolean hadFailingRows;
    Outcome worstOutcome;
    Runnable recordOutcome;

    Check(QueryGenerator.Query query) throws SQLException {
      this.query = query;
      view =
          database.createView(
              query.sql(), choices.chooseNumber(1, 3), new Random(choices.random().nextLong()));
    }

    void checkEpoch(int epoch, boolean runsQuery, int resetTaskCount) throws SQLException {
      if (!isViewFailed) {
        isViewFailed = !compareSubject(view, false, "view at epoch " + epoch);
        report.addToCounter("epochs with failing rows", view.hasFailingRows() ? 1 : 0);
        report.addToCounter(
            "recoveries from failing rows",
            hadFailingRows && !view.hasFailingRows() && !isViewFailed ? 1 : 0);
        hadFailingRows = view.hasFailingRows();
      }
      if (!isViewFailed && resetTaskCount > 0) {
        view.resetView(resetTaskCount);
        report.addToCounter("resets", 1);
      }
      if (runsQuery && worstOutcome != Outcome.TOO_LARGE) {
        compareSubject(
            database.createQuery(query.sql()), query.isOrdered(), "query at epoch " + epoch);
      }
    }

    boolean isDefect() {
      return switch (worstOutcome) {
        case REFUSED -> !Boolean.getBoolean("allowMemoryErrors");
        // A suspended view of a cluster reports the time of its last good epoch, not that of its
        // error.
        case DATA_ERROR ->
            !(database instanceof ClusterDatabase && ReferenceDatabase.usesClock(query.sql()));
        default -> worstOutcome.isDefect();
      };
    }

    /** Returns whether {@code subject} can be read again. */
    boolean compareSubject(TestedDatabase.Subject subject, boolean isOrdered, String position)
        throws SQLException {
      Instant time = subject.beginRead();
      if (time == null && ReferenceDatabase.usesClock(query.sql())) {
        return subject.readAnswer() instanceof Answer.Table;
      }
      Answer expected = reference.runQuery(query.sql(), time);
      boolean isTooLarge =
          expected instanceof Answer.Failure failure && failure.sqlState().matches("57014|54000");
      Answer actual = isTooLarge ? expected : subject.readAnswer();
      Outcome outcome =
          isTooLarge
              ? Outcome.TOO_LARGE
              : scenario.hasDeterministicErrors(query.sql())
                  ? Outcome.compareAnswersAndErrors(expected, actual, isOrdered)
                  : Outcome.compareAnswers(expected, actual, isOrdered);
      if (expected instanceof Answer.Table table && actual instanceof Answer.Table) {
        report.addToCounter("results compared", 1);
        report.addToCounter("rows compared", table.rows().size());
        hasRows |= !table.rows().isEmpty();
      }
      if (worstOutcome == null || outcome.compareTo(worstOutcome) > 0) {
        worstOutcome = outcome;
        recordOutcome =
            () ->
                report.addOutcome(
                    outcome,
                    expected,
                    actual,
                    "seed " + seed + ", " + position + ": " + query.sql());
      }
      return actual instanceof Answer.Table || (!isTooLarge && subject.hasFailingRows());
    }
  }

  private final long seed;
  private final Choices choices;
  private final TestedDatabase database;
  private final ReferenceDatabase reference;
  private final Report report;

  private final Scenario scenario;

  private DifferentialRun(
      long seed,
      Function<Choices, Scenario> scenarios,
      TestedDatabase database,
      ReferenceDatabase reference,
      Report report) {
    this.seed = seed;
    this.choices = new Choices(new Random(new SplittableRandom(seed).nextLong()));
    this.database = database;
    this.reference = reference;
    this.report = report;
    scenario = scenarios.apply(choices);
  }

  static void runSeed(
      long seed,
      Function<Choices, Scenario> scenarios,
      PostgresServer server,
      Function<ZoneId, TestedDatabase> databases,
      Report report) {
    ZoneId zone = ZoneId.of(ZONES.get((int) (seed % ZONES.size())));
    try (ReferenceDatabase reference = new ReferenceDatabase(server, zone);
        TestedDatabase database = databases.apply(zone)) {
      new DifferentialRun(seed, scenarios, database, reference, report).runEpochs();
      if (seed % PROGRESS_SEED_COUNT == 0) {
        System.err.println("checked seed " + seed + "; defects so far: " + report.hasDefects());
      }
    } catch (SQLException | RuntimeException | OutOfMemoryError failure) {
      throw new IllegalStateException("seed " + seed + " failed: " + failure, failure);
    }
  }

  private void runEpochs() throws SQLException {
    for (String definition : scenario.listTableDefinitions()) {
      executeInReference(definition);
      database.createTable(definition);
    }
    List<Check> checks = new ArrayList<>();
    while (checks.size() < QUERY_COUNT) {
      QueryGenerator.Query query = scenario.createQuery();
      if (query.sql().length() <= MAX_QUERY_LENGTH) {
        checks.add(new Check(query));
      }
    }
    for (int epoch = 1; epoch <= scenario.getEpochCount(); epoch++) {
      changeTables(database.advanceTime(choices.random()));
      for (Check check : checks) {
        check.checkEpoch(
            epoch,
            epoch % 4 == 0,
            epoch < scenario.getEpochCount() && choices.isChosen(30)
                ? choices.chooseNumber(1, 3)
                : 0);
      }
    }
    for (Check check : checks) {
      check.recordOutcome.run();
      if (check.isDefect()) {
        report.addDefect(seed, checks.indexOf(check), check.worstOutcome);
      }
      check
          .view
          .listPlanFeatures()
          .forEach(feature -> report.addToCounter("plans with " + feature, 1));
      report.addToCounter("queries with rows at some epoch", check.hasRows ? 1 : 0);
    }
  }

  private void changeTables(Instant time) throws SQLException {
    List<String> statements = new ArrayList<>();
    for (String statement : scenario.createChanges(time)) {
      try {
        executeInReference(statement);
        statements.add(statement);
      } catch (SQLException failure) {
        if (!failure.getSQLState().startsWith("23")) {
          throw failure;
        }
      }
    }
    database.applyChanges(statements, reference);
  }

  private void executeInReference(String statement) throws SQLException {
    reference.executeStatement(statement);
    if (Boolean.getBoolean("trace")) {
      System.out.println(statement + ";");
    }
  }
}
