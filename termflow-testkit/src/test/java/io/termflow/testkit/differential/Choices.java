package io.termflow.testkit.differential;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Seeded random decisions of the generators. */
record Choices(Random random) {
  private static final Pattern ALTERNATIVES = Pattern.compile("\\[([^\\[\\]]*)]");

  boolean isChosen(int percent) {
    return random.nextInt(100) < percent;
  }

  /** Both bounds are inclusive. */
  int chooseNumber(int minimum, int maximum) {
    return random.nextInt(minimum, maximum + 1);
  }

  <T> T chooseItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  /** Chooses one of the parts of {@code alternatives}, which "|" separates. */
  String chooseAlternative(String alternatives) {
    return chooseItem(List.of(alternatives.split("\\|", -1)));
  }

  /** Replaces each [x|y] in {@code template}, which can be nested, by one alternative. */
  String expandAlternatives(String template) {
    String sql = template;
    while (sql.contains("[")) {
      sql = ALTERNATIVES.matcher(sql).replaceAll(match -> chooseAlternative(match.group(1)));
    }
    return sql;
  }

  <T> List<T> createList(int minimumSize, int maximumSize, Supplier<T> generator) {
    return Stream.generate(generator).limit(chooseNumber(minimumSize, maximumSize)).toList();
  }

  <T> List<T> shuffleItems(List<T> items) {
    List<T> shuffled = new ArrayList<>(items);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }
}
