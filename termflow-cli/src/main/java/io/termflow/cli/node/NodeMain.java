package io.termflow.cli.node;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.lang.ref.Reference;
import java.lang.reflect.InvocationTargetException;
import java.util.List;
import org.slf4j.LoggerFactory;

/** The main class of every node's JVM. It loads only the classes of the node's role. */
public final class NodeMain {
  /** The start of the line that reports why a node did not start. */
  public static final String ERROR_PREFIX = "termflow: ";

  private NodeMain() {}

  public static void main(String[] arguments) throws InterruptedException {
    NodeConfig config = NodeArguments.parse(List.of(arguments));
    Object environment;
    try {
      environment = startNode(config);
    } catch (Throwable thrown) {
      TermflowException failure =
          TermflowException.from(
              thrown instanceof InvocationTargetException && thrown.getCause() != null
                  ? thrown.getCause()
                  : thrown);
      if (failure.getSqlState() == SqlState.INTERNAL_ERROR) {
        LoggerFactory.getLogger(NodeMain.class)
            .error("Node {} failed to start", config.nodeId(), failure);
      }
      System.err.println(ERROR_PREFIX + failure.getMessage());
      System.exit(1);
      return;
    }
    // Everything acknowledged is already on disk, so a signal ends the process with no shutdown
    // step.
    Thread.currentThread().join();
    Reference.reachabilityFence(environment);
  }

  private static Object startNode(NodeConfig config) throws ReflectiveOperationException {
    Object environment =
        Class.forName("io.termflow.protocol.system.SystemEnvironment")
            .getMethod("open", NodeConfig.class)
            .invoke(null, config);
    Class<?> node =
        Class.forName(
            "io.termflow."
                + switch (config.role()) {
                  case COORDINATOR -> "coordinator.CoordinatorNode";
                  case LOG -> "log.LogNode";
                  case WORKER -> "worker.WorkerNode";
                  case FRONTEND -> "frontend.FrontendNode";
                });
    switch (config.role()) {
      case WORKER, FRONTEND ->
          node.getMethod("start", NodeEnvironment.class).invoke(null, environment);
      case COORDINATOR, LOG ->
          node.getMethod("start", NodeEnvironment.class, ConsensusGroup.Factory.class)
              .invoke(
                  null,
                  environment,
                  Class.forName("io.termflow.consensus.RatisConsensus")
                      .getConstructor()
                      .newInstance());
    }
    return environment;
  }
}
