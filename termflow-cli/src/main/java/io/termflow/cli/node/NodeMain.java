package io.termflow.cli.node;

import io.termflow.cli.command.Commands;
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
import java.util.List;
import org.slf4j.LoggerFactory;

/** The main class of every node's JVM. It loads only the classes of the node's role. */
public final class NodeMain {
  /** The start of the line that reports why a node did not start. */
  public static final String ERROR_PREFIX = "termflow: ";

  private NodeMain() {}

  public static void main(String[] arguments) throws InterruptedException {
    NodeConfig config = NodeArguments.parse(List.of(arguments));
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
      switch (config.role()) {
        case COORDINATOR -> CoordinatorNode.start(environment, createConsensus()).startWarmUp();
        case LOG -> {
          LogNode.start(environment, createConsensus());
          SoftHeapLimit.startAdjusting(() -> LogNode.getIndexBytes(environment));
        }
        case WORKER -> WorkerNode.start(environment);
        case FRONTEND -> FrontendNode.start(environment);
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
