package io.termflow.peer.flink;

import static java.util.Objects.requireNonNull;

import io.termflow.benchmark.workload.Schema;
import io.termflow.cli.command.CommandException;
import io.termflow.peer.events.EventFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Translates views to Flink SQL with a resource file of templates. A template begins with {@code --
 * query: SHAPE}, and serves the views SHAPE, SHAPE_rN and SHAPE_allN. {@code -- parameters: REGEX}
 * takes $1 and $2 from the view's own text, and {@code -- rows_per_task: N} sets the parallelism.
 */
public final class QueryTemplates {
  private static final String DEFAULT_ROWS_PER_TASK = "600000";
  private static final Pattern VIEW_NAME = Pattern.compile("(.+?)(?:_r(\\d+)|_all\\d+)?");

  private final Map<String, String> templates = new HashMap<>();

  public QueryTemplates(String workload) throws IOException {
    try (InputStream input =
        requireNonNull(getClass().getResourceAsStream("/flink/" + workload + ".sql"))) {
      for (String template :
          new String(input.readAllBytes(), StandardCharsets.UTF_8).split("\n\n", -1)) {
        findSetting(template, "query").ifPresent(shape -> templates.put(shape, template));
      }
    }
  }

  /** Returns the view's own text if it has no template. */
  public FlinkQuery translateOrKeepView(Schema.View view) {
    return templates.containsKey(view.name())
        ? translateView(view)
        : new FlinkQuery(
            view.name(),
            view.query(),
            EventFile.ALL_REGIONS,
            Integer.parseInt(DEFAULT_ROWS_PER_TASK));
  }

  public FlinkQuery translateView(Schema.View view) {
    Matcher name = VIEW_NAME.matcher(view.name());
    String template = name.matches() ? templates.get(name.group(1)) : null;
    if (template == null) {
      throw new CommandException("view " + view.name() + " has no Flink template");
    }
    Matcher parameters =
        Pattern.compile(findSetting(template, "parameters").orElse("")).matcher(view.query());
    CommandException.check(
        parameters.find(), "view " + view.name() + " does not contain " + parameters.pattern());
    String sql = template.replaceAll("(?m)^--.*\n", "");
    for (int group = 1; group <= parameters.groupCount(); group++) {
      sql = sql.replace("$" + group, parameters.group(group));
    }
    return new FlinkQuery(
        view.name(),
        sql,
        name.group(2) == null ? EventFile.ALL_REGIONS : Integer.parseInt(name.group(2)),
        Integer.parseInt(findSetting(template, "rows_per_task").orElse(DEFAULT_ROWS_PER_TASK)));
  }

  private static Optional<String> findSetting(String template, String key) {
    return Pattern.compile("(?m)^-- " + key + ": (.*)")
        .matcher(template)
        .results()
        .map(match -> match.group(1))
        .findFirst();
  }
}
