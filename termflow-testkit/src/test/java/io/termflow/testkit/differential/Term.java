package io.termflow.testkit.differential;

import java.util.List;
import java.util.stream.Stream;

/** An expression and its type. */
record Term(String sql, SqlType type) {
  static List<String> getTexts(List<Term> terms) {
    return terms.stream().map(Term::sql).toList();
  }

  static List<SqlType> getTypes(List<Term> terms) {
    return terms.stream().map(Term::type).toList();
  }

  static List<Term> filterByType(List<Term> terms, SqlType type) {
    return terms.stream().filter(term -> term.type == type).toList();
  }

  static List<Term> concatenate(List<Term> first, List<Term> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
