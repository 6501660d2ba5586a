package io.termflow.benchmark.history;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;

/** Everything that the clients of a run sent and received. Thread-safe. */
public final class History {
  private final Map<String, ViewHistory> views = new LinkedHashMap<>();
  private final Queue<Write> writes = new ConcurrentLinkedQueue<>();
  private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
  private final Queue<String> wrongAnswers = new ConcurrentLinkedQueue<>();
  private final Map<String, Integer> clientErrors = new ConcurrentSkipListMap<>();

  public History(List<String> viewNames) {
    viewNames.forEach(name -> views.put(name, new ViewHistory(name, this::addWrongAnswer)));
  }

  public List<ViewHistory> getViews() {
    return List.copyOf(views.values());
  }

  public boolean hasView(String name) {
    return views.containsKey(name);
  }

  public ViewHistory getView(String name) {
    return requireNonNull(views.get(name), name);
  }

  public void addWrite(Write write) {
    writes.add(write);
  }

  /** Returns the acknowledged writes in workload order. */
  public List<Write> getWrites() {
    return writes.stream().sorted(Comparator.comparingInt(write -> write.step().index())).toList();
  }

  public void addSample(Sample sample) {
    samples.add(sample);
  }

  public List<Sample> getSamples() {
    return List.copyOf(samples);
  }

  public void addWrongAnswer(String description) {
    wrongAnswers.add(description);
  }

  public List<String> getWrongAnswers() {
    return List.copyOf(wrongAnswers);
  }

  /**
   * Counts an error that a client received. Errors that differ only in numbers count as one kind.
   */
  public void addClientError(String operation, SQLException failure) {
    clientErrors.merge(
        operation
            + ": "
            + failure.getSQLState()
            + " "
            + String.valueOf(failure.getMessage()).replaceAll("\\d+", "N"),
        1,
        Integer::sum);
  }

  /** Counts a read that the load generator dropped, so that it is not taken for a server error. */
  public void addUnsentRead() {
    clientErrors.merge(
        "read: never sent, because all --readers were waiting for responses", 1, Integer::sum);
  }

  public Map<String, Integer> getClientErrors() {
    return new TreeMap<>(clientErrors);
  }
}
