package io.termflow.testkit.differential;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Random schemas, with queries that cover the syntax and the functions. */
final class RandomSchemaScenario implements Scenario {
  private static final int SHAPE_PERCENT = Integer.getInteger("shapes", 30);

  private final Choices choices;
  private final List<GeneratedTable> tables;

  /** Large tables fill batches and hash tables, and get shallow queries. */
  private final boolean hasLargeTables;

  RandomSchemaScenario(Choices choices) {
    this.choices = choices;
    hasLargeTables = choices.isChosen(8);
    tables =
        List.of(
            GeneratedTable.createTable("t_keyed", 1, choices),
            GeneratedTable.createTable("t_composite", 2, choices),
            GeneratedTable.createTable("t_stream", 0, choices),
            GeneratedTable.createTable("t_events", 0, choices));
  }

  @Override
  public int getEpochCount() {
    return 8;
  }

  @Override
  public List<String> listTableDefinitions() {
    return tables.stream().map(GeneratedTable::definition).toList();
  }

  @Override
  public QueryGenerator.Query createQuery() {
    return choices.isChosen(SHAPE_PERCENT)
        ? new ShapeGenerator(choices, tables).createQuery()
        : new QueryGenerator(choices, tables)
            .createQuery(null, List.of(), choices.chooseNumber(0, hasLargeTables ? 1 : 3));
  }

  @Override
  public List<String> createChanges(Instant time) {
    List<String> statements = new ArrayList<>();
    for (GeneratedTable table : tables) {
      int count =
          choices.isChosen(25)
              ? 0
              : table.keyLength() == 0 ? 1 : choices.chooseNumber(1, hasLargeTables ? 60 : 8);
      for (int index = 0; index < count; index++) {
        statements.add(table.createChange(choices, time, hasLargeTables));
      }
    }
    return statements;
  }
}
