package io.termflow.testkit.differential;

/** The result of comparing Termflow's answer with PostgreSQL's, in ascending order of severity. */
enum Outcome {
  EQUAL("equal text"),
  EQUAL_VALUES("equal values, in another scale or rounding"),
  TOO_LARGE("too large or slow for PostgreSQL"),
  BOTH_FAILED("failed in both systems"),
  POSTGRES_FAILED("failed only in PostgreSQL"),
  REFUSED("refused by Termflow"),
  DATA_ERROR("data error only in Termflow"),
  UNEXPECTED_ERROR("other error only in Termflow"),
  WRONG("wrong answer");

  final String description;

  Outcome(String description) {
    this.description = description;
  }

  boolean isDefect() {
    return compareTo(DATA_ERROR) >= 0;
  }

  /** Like {@link #compareAnswers}, but a data error in only one system is a wrong answer. */
  static Outcome compareAnswersAndErrors(Answer expected, Answer actual, boolean isOrdered) {
    Outcome outcome = compareAnswers(expected, actual, isOrdered);
    return outcome == DATA_ERROR
            || (outcome == POSTGRES_FAILED && ((Answer.Failure) expected).isDataError())
        ? WRONG
        : outcome;
  }

  static Outcome compareAnswers(Answer expected, Answer actual, boolean isOrdered) {
    if (actual instanceof Answer.Failure failure) {
      if (failure.sqlState().startsWith("XX")) {
        return UNEXPECTED_ERROR;
      }
      if (expected instanceof Answer.Failure) {
        return BOTH_FAILED;
      }
      return failure.isRefusal() ? REFUSED : failure.isDataError() ? DATA_ERROR : UNEXPECTED_ERROR;
    }
    return expected instanceof Answer.Table table
        ? RowComparison.compareTables(table, (Answer.Table) actual, isOrdered)
        : POSTGRES_FAILED;
  }
}
