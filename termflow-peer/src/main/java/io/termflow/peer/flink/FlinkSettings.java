package io.termflow.peer.flink;

import io.termflow.cli.cluster.Ports;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Flink's configuration, tuned for low CPU use or, if {@code favorsRecovery}, for fast recovery.
 * See docs/comparison.md.
 *
 * @param overrides the user's settings, which take precedence
 */
public record FlinkSettings(Path directory, boolean favorsRecovery, Map<String, String> overrides) {
  /** Returns the settings of a job. */
  Map<String, String> getJobSettings() {
    Map<String, String> settings =
        parseSettings(
            """
        parallelism.default=2
        pipeline.object-reuse=true
        state.backend.type=hashmap
        state.changelog.periodic-materialize.interval=60s
        state.changelog.storage=filesystem
        execution.buffer-timeout.enabled=false
        execution.checkpointing.interval=1s
        execution.checkpointing.mode=EXACTLY_ONCE
        execution.checkpointing.storage=filesystem
        execution.checkpointing.data-inline-threshold=100kb
        execution.checkpointing.tolerable-failed-checkpoints=1000000
        restart-strategy.type=fixed-delay
        restart-strategy.fixed-delay.attempts=1000000
        restart-strategy.fixed-delay.delay=0s
        table.exec.mini-batch.enabled=true
        table.exec.mini-batch.allow-latency=1s
        table.exec.mini-batch.size=200000
        table.exec.deduplicate.mini-batch.compact-changes-enabled=true
        table.exec.sink.upsert-materialize=NONE
        table.optimizer.agg-phase-strategy=TWO_PHASE
        table.local-time-zone=UTC
        """);
    settings.put(
        "execution.checkpointing.dir", directory.resolve("checkpoints").toUri().toString());
    settings.put(
        "state.changelog.dstl.dfs.base-path", directory.resolve("changelog").toUri().toString());
    // The changelog makes checkpoints cheaper, but adds a replay to each restore.
    settings.put("state.changelog.enabled", String.valueOf(!favorsRecovery));
    settings.put("execution.state-recovery.from-local", String.valueOf(favorsRecovery));
    settings.putAll(overrides);
    return settings;
  }

  /** Returns the settings of the processes. The sizes are those of each TaskManager. */
  Map<String, String> getClusterSettings(int restPort, FlinkCluster.Size size) {
    Map<String, String> settings = getJobSettings();
    settings.putAll(
        parseSettings(
            """
        slotmanager.requirement-check.delay=0ms
        slotmanager.declare-need-resource.delay=0ms
        taskmanager.load-balance.mode=SLOTS
        taskmanager.cpu.cores=4
        taskmanager.memory.task.off-heap.size=0m
        taskmanager.memory.framework.heap.size=128m
        taskmanager.memory.framework.off-heap.size=128m
        taskmanager.memory.jvm-metaspace.size=1g
        taskmanager.memory.jvm-overhead.min=256m
        taskmanager.memory.jvm-overhead.max=256m
        heartbeat.rpc-failure-threshold=1
        pekko.ask.timeout=60s
        pekko.framesize=104857600b
        """));
    for (String key :
        List.of(
            "jobmanager.rpc.address",
            "jobmanager.bind-host",
            "rest.address",
            "rest.bind-address",
            "taskmanager.host",
            "taskmanager.bind-host")) {
      settings.put(key, Ports.LOOPBACK);
    }
    settings.put("rest.port", String.valueOf(restPort));
    settings.put("jobmanager.rpc.port", String.valueOf(restPort + 1));
    settings.put("io.tmp.dirs", directory.toString());
    settings.put("taskmanager.numberOfTaskSlots", String.valueOf(size.slotCount()));
    settings.put("taskmanager.memory.task.heap.size", size.heapMib() + "m");
    settings.put("taskmanager.memory.managed.size", size.managedMib() + "m");
    settings.put("taskmanager.memory.network.min", size.networkMib() + "m");
    settings.put("taskmanager.memory.network.max", size.networkMib() + "m");
    if (favorsRecovery) {
      // A killed process is detected by the first heartbeat that cannot be delivered. A short
      // timeout would add nothing but false alarms.
      settings.put("heartbeat.interval", "200ms");
      settings.put("heartbeat.timeout", "10s");
    }
    settings.putAll(overrides);
    return settings;
  }

  private static Map<String, String> parseSettings(String lines) {
    Map<String, String> settings = new TreeMap<>();
    lines.lines().map(line -> line.split("=", 2)).forEach(pair -> settings.put(pair[0], pair[1]));
    return settings;
  }
}
