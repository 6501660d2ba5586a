package io.termflow.cli.node;

import io.termflow.cli.command.Commands;
import io.termflow.client.node.NodeSession;
import io.termflow.consensus.RatisConsensus;
import io.termflow.coordinator.CoordinatorNode;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.FeatureVersion;
import io.termflow.frontend.FrontendNode;
import io.termflow.log.LogNode;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.protocol.timing.TimingValidator;
import io.termflow.transport.SystemEnvironment;
import io.termflow.worker.WorkerNode;
import java.lang.ref.Reference;
import java.security.Security;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The main class of every node's JVM. It loads only the classes of the node's role. */
public final class NodeMain {
  /** The start of the line that reports why a node did not start. */
  public static final String ERROR_PREFIX = "termflow: ";

  /** A coordinator or log server has no drain; it only hands over its leadership. */
  private record StartedRole(NodeSession session, ShutdownDrain.@Nullable Step drain) {}

  private NodeMain() {}

  public static void main(String[] arguments) throws InterruptedException {
    NodeConfig config = NodeArguments.parse(List.of(arguments));
    SupervisorOptions options = SupervisorOptions.parseArguments(List.of(arguments));
    limitDnsCache();
    HeapGrowthLimiter.startIfEnabled();
    SystemEnvironment environment;
    try {
      TimingValidator.validateProperties(System.getProperties());
      environment = SystemEnvironment.open(config);
      FeatureVersion.resetActive(environment.getClusterIdentity().getFeatureVersion());
      LoggerFactory.getLogger(NodeMain.class)
          .info(
              "{} starts node {} as process {}, in {}",
              Commands.VERSION,
              config.nodeId(),
              ProcessHandle.current().pid(),
              config.dataDirectory());
      haltOnUnhandledOutOfMemory(environment);
      StartedRole role = startRole(environment);
      if (options.healthAddress() != null) {
        HealthServer.start(options.healthAddress(), role.session()::checkReadiness);
      }
      if (role.drain() != null) {
        ShutdownDrain.installHook(role.drain(), options.drainTimeout());
      }
    } catch (RuntimeException | Error thrown) {
      TermflowException failure = TermflowException.from(thrown);
      if (failure.getSqlState() == SqlState.INTERNAL_ERROR) {
        LoggerFactory.getLogger(NodeMain.class)
            .error("Node {} failed to start", config.nodeId(), failure);
      }
      System.err.println(ERROR_PREFIX + failure.getMessage());
      System.exit(1);
      return;
    }
    // Everything acknowledged is already on disk, so nothing is saved when a signal ends the
    // process.
    try {
      Thread.currentThread().join();
    } finally {
      Reference.reachabilityFence(environment);
    }
  }

  private static StartedRole startRole(SystemEnvironment environment) {
    return switch (environment.getConfig().role()) {
      case COORDINATOR -> {
        CoordinatorNode coordinator = CoordinatorNode.start(environment, createConsensus());
        coordinator.startWarmUp();
        yield new StartedRole(coordinator.getSession(), null);
      }
      case LOG -> {
        NodeSession session = LogNode.start(environment, createConsensus());
        SoftHeapLimit.startAdjusting(() -> LogNode.getIndexBytes(environment));
        yield new StartedRole(session, null);
      }
      case WORKER -> {
        NodeSession session = WorkerNode.start(environment).getSession();
        yield new StartedRole(session, new WorkerDrain(session));
      }
      case FRONTEND -> {
        FrontendNode frontend = FrontendNode.start(environment);
        yield new StartedRole(frontend.getSession(), new FrontendDrain(frontend));
      }
    };
  }

  /**
   * By default the JVM keeps an address for 30 s and a failed lookup for 10 s, for which a peer
   * with a new address would stay unreachable. While lookups fail, the last address is used, so a
   * cluster outlasts an outage of its name servers. It must precede the first lookup.
   */
  private static void limitDnsCache() {
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    Security.setProperty("networkaddress.cache.stale.ttl", "3600");
  }

  private static ConsensusGroup.Factory createConsensus() {
    RatisConsensus consensus = new RatisConsensus();
    Runtime.getRuntime()
        .addShutdownHook(new Thread(consensus::yieldLeadership, "yield-leadership"));
    return consensus;
  }

  /** The thread could be one that the node cannot work without, such as an acceptor. */
  private static void haltOnUnhandledOutOfMemory(SystemEnvironment environment) {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          if (failure instanceof OutOfMemoryError) {
            environment.halt(failure);
          }
          LoggerFactory.getLogger(NodeMain.class)
              .error("Thread {} failed", thread.getName(), failure);
        });
  }
}
