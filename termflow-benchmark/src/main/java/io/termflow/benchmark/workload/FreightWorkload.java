package io.termflow.benchmark.workload;

import java.nio.file.Path;
import java.util.Locale;

/** The sets of views whose events {@link FreightGenerator} generates during a run. */
public enum FreightWorkload {
  /** The 300 reference views. */
  FREIGHT("freight"),
  /** Twelve views on the reference schema, whose simplest plans keep every row. */
  EXAMPLES("freight"),
  /** 300 views with text keys, written without regard to the planner. */
  UNTUNED("untuned"),
  /** 300 other such views, of which over a third cover all regions. */
  OPERATIONS("untuned"),
  /** One view for each common way of writing a query. */
  IDIOMS("untuned"),
  /** 300 more such views. They are run only to report, never to find what to optimize. */
  HOLDOUT("untuned");

  private final String schemaName;

  FreightWorkload(String schemaName) {
    this.schemaName = schemaName;
  }

  public Path getSchemaFile() {
    return WorkloadWriter.getSqlDirectory(schemaName).resolve("schema.sql");
  }

  public Path getViewsFile() {
    return WorkloadWriter.getSqlDirectory(toString()).resolve("views.sql");
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
