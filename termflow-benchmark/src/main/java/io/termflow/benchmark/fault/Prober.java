package io.termflow.benchmark.fault;

import static java.util.Objects.requireNonNull;

import io.termflow.benchmark.client.SqlClient;
import io.termflow.benchmark.client.SystemTables;
import io.termflow.benchmark.client.SystemTables.ViewStatus;
import io.termflow.benchmark.client.TaskGroup;
import io.termflow.benchmark.client.ViewQueries;
import io.termflow.benchmark.history.Epoch;
import io.termflow.benchmark.history.Read;
import io.termflow.benchmark.history.Sample;
import io.termflow.benchmark.history.ViewHistory;
import io.termflow.cli.cluster.Waiting;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Reads the epoch of each affected view every 50 ms during one fault. The first epoch seen in each
 * new term stays pinned, and is read in full a little later, so that the read does not slow the
 * recovery that is being measured.
 */
final class Prober implements AutoCloseable {
  static final Duration INTERVAL = Duration.ofMillis(50);
  private static final Duration SAMPLE_DELAY = Duration.ofSeconds(2);

  /** The state of one probed view. At most one probe of it is in flight. */
  private static final class Target {
    final ViewHistory view;
    final AtomicBoolean isInFlight = new AtomicBoolean();
    final boolean isContinuous;
    volatile long sampledTerm;

    Target(ViewHistory view, long term, boolean isContinuous) {
      this.isContinuous = isContinuous;
      this.view = view;
      sampledTerm = term;
    }
  }

  private final FaultContext context;
  private final Map<String, ViewStatus> viewsBefore;
  private final Map<String, Target> targets = new ConcurrentHashMap<>();
  private final Deque<SqlClient> idleClients = new ConcurrentLinkedDeque<>();
  private final AtomicInteger clientCount = new AtomicInteger();
  private final TaskGroup timers = new TaskGroup("probe-timer", 2);
  private final TaskGroup probes = new TaskGroup("probe", 96);
  private final TaskGroup samplers = new TaskGroup("probe-sample", 4);
  private volatile Map<String, ViewStatus> statuses;
  private volatile boolean isStopped;

  Prober(FaultContext context, Map<String, ViewStatus> viewsBefore) {
    this.context = context;
    this.viewsBefore = viewsBefore;
    statuses = viewsBefore;
    timers.submit(() -> repeatUntilStopped(this::startProbes));
    timers.submit(
        () -> {
          try (var tables = new SystemTables(context.frontends())) {
            repeatUntilStopped(() -> refreshStatuses(tables));
          }
        });
  }

  /** Starts to probe {@code view}, at once. */
  void addView(String view) {
    addTarget(view, true);
  }

  /** Probes {@code view} only from each reset until it has been sampled. */
  void addSampledView(String view) {
    addTarget(view, false);
  }

  private void addTarget(String view, boolean isContinuous) {
    targets.computeIfAbsent(
        view,
        _ ->
            new Target(
                context.history().getView(view),
                requireNonNull(viewsBefore.get(view)).term(),
                isContinuous));
  }

  /** Stops probing, and waits for the samples. */
  void finish() {
    isStopped = true;
    timers.awaitAll();
    probes.awaitAll();
    samplers.awaitAll();
  }

  private void repeatUntilStopped(Runnable action) {
    while (!isStopped) {
      long nextNanos = context.clock().getNanos() + INTERVAL.toNanos();
      action.run();
      context.clock().sleepUntil(nextNanos);
    }
  }

  /** With thousands of views the query is expensive, so a pause of up to 200 ms follows it. */
  private void refreshStatuses(SystemTables tables) {
    long startNanos = context.clock().getNanos();
    statuses = tables.getViews();
    Waiting.sleepFor(
        Duration.ofNanos(
            Math.min(3 * (context.clock().getNanos() - startNanos), 4 * INTERVAL.toNanos())));
  }

  private void startProbes() {
    long scheduledNanos = context.clock().getNanos();
    for (Target target : targets.values()) {
      if ((target.isContinuous
              || requireNonNull(statuses.get(target.view.getView())).term() > target.sampledTerm)
          && target.isInFlight.compareAndSet(false, true)) {
        probes.submit(() -> probeView(target, scheduledNanos));
      }
    }
  }

  private void probeView(Target target, long scheduledNanos) {
    String view = target.view.getView();
    ViewStatus status = requireNonNull(statuses.get(view));
    boolean hasNewTerm = status.term() > target.sampledTerm;
    SqlClient client =
        Objects.requireNonNullElseGet(
            idleClients.poll(),
            () -> new SqlClient(context.frontends(), clientCount.incrementAndGet()));
    try {
      Epoch epoch =
          ViewQueries.executePin(
              client.prepareStatement(ViewQueries.formatPin(view) + (hasNewTerm ? "" : "; COMMIT")),
              target.view);
      long responseNanos = context.clock().getNanos();
      target.view.addRead(new Read(scheduledNanos, responseNanos, epoch, true));
      if (hasNewTerm && (status.isRunning() || epoch.number() > status.epoch())) {
        target.sampledTerm = status.term();
        samplers.submit(
            () -> readSample(client, target.view, epoch, responseNanos + SAMPLE_DELAY.toNanos()));
        return;
      }
      if (hasNewTerm) {
        client.prepareStatement("COMMIT").execute();
      }
      idleClients.push(client);
    } catch (SQLException failure) {
      context.history().addClientError("probe", failure);
      target.view.addRead(new Read(scheduledNanos, context.clock().getNanos(), null, true));
      client.close();
    } finally {
      target.isInFlight.set(false);
    }
  }

  private void readSample(SqlClient client, ViewHistory view, Epoch epoch, long dueNanos)
      throws SQLException {
    try (client) {
      context.clock().sleepUntil(dueNanos);
      try {
        context
            .history()
            .addSample(ViewQueries.readPinnedSample(client, view, Sample.Kind.AFTER_RESET, epoch));
      } catch (SQLException failure) {
        context.history().addClientError("pinned read", failure);
        client.close();
        context.history().addSample(ViewQueries.readSample(client, view, Sample.Kind.AFTER_RESET));
      }
    }
  }

  @Override
  public void close() {
    isStopped = true;
    timers.close();
    probes.close();
    samplers.close();
    idleClients.forEach(SqlClient::close);
  }
}
