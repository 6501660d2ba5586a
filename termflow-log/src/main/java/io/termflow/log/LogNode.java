package io.termflow.log;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.client.node.LeaderClient;
import io.termflow.client.node.NodeIdentity;
import io.termflow.client.node.NodeSession;
import io.termflow.consensus.GroupSeed;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.budget.Budget;
import io.termflow.log.index.TableIndexes;
import io.termflow.log.limits.LogLimits;
import io.termflow.log.limits.StatementMemory;
import io.termflow.log.scan.FetchService;
import io.termflow.log.scan.ResponseMemory;
import io.termflow.log.state.BacklogCache;
import io.termflow.log.storage.LocalJournal;
import io.termflow.log.storage.SegmentStores;
import io.termflow.logclient.block.FilterRegistry;
import io.termflow.protocol.message.MembershipMessage.LogAssignment;
import io.termflow.protocol.message.MembershipMessage.LogStatus;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.ReconfigurationMessage.RequestLeadership;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.LogGroups;
import io.termflow.protocol.runtime.ClusterClock;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Starts a log server: one loop that orders the writes, and several that serve connections. */
public final class LogNode {
  private static final int MAX_REQUEST_LOOP_COUNT = 6;

  /** The caches of filters together use this part of the heap. */
  private static final int FILTER_MEMORY_DIVISOR = 12;

  private LogNode() {}

  /**
   * Starts a server that registers with the coordinator. {@code consensus} is used only with
   * several log servers.
   */
  public static void start(NodeEnvironment environment, ConsensusGroup.Factory consensus) {
    start(environment, consensus, LogLimits.createDefault(environment.getMemoryBytes()));
  }

  public static void start(
      NodeEnvironment environment, ConsensusGroup.Factory consensus, LogLimits limits) {
    // A directory of another cluster or node is refused before recovery can change it.
    NodeIdentity.loadNodeInfo(
        environment, environment.getSeedSource(), environment.getConfig().listenAddress());
    EventLoop loop = environment.createEventLoop("log");
    CoordinatorClient coordinator = new LeaderClient(loop, environment.getCoordinators());

    checkServerCount(environment);
    CoordinatorWitness witness = new CoordinatorWitness(environment, loop, coordinator);
    ClusterClock clock = new ClusterClock(loop);
    LogReplica replica =
        new LogReplica(
            environment,
            clock.createLoop(),
            coordinator,
            limits,
            witness,
            new GroupAssignment(true));
    NodeSession.start(
        environment,
        loop,
        clock,
        serveReplica(environment, loop, consensus, replica, limits),
        new NodeSession.Listener() {
          @Override
          public LogStatus getLogStatus() {
            return replica.getStatus();
          }

          @Override
          public boolean isRecovering() {
            return replica.isRecovering();
          }

          @Override
          public boolean isStorageCurrent() {
            return replica.isStorageCurrent();
          }

          @Override
          public void handleLogAssignment(LogAssignment assignment) {
            replica.updateAssignment(assignment);
          }

          @Override
          public @Nullable Long findLogHistoryId() {
            return replica.findHistoryId();
          }

          @Override
          public void handleRegistered(NodeSession session) {
            witness.handleRegistered();
          }

          @Override
          public CompletableFuture<? extends Message> handleRequest(Request<?> request) {
            return request instanceof RequestLeadership leadership
                ? replica.requestLeadership(loop, leadership)
                : NodeSession.Listener.super.handleRequest(request);
          }
        });
  }

  /**
   * Starts a server without a session, with {@code loop} as its main loop, and returns its address.
   */
  public static Address startServer(
      NodeEnvironment environment,
      EventLoop loop,
      ConsensusGroup.Factory consensus,
      CoordinatorClient coordinator,
      LogLimits limits) {
    checkServerCount(environment);
    LogReplica replica =
        new LogReplica(
            environment,
            loop,
            coordinator,
            limits,
            LogReplica.Witness.NONE,
            new GroupAssignment(false));
    return serveReplica(environment, loop, consensus, replica, limits);
  }

  /** Returns the memory that the indexes of tables with a primary key use now. */
  public static long getIndexBytes(NodeEnvironment environment) {
    return environment.getMemoryBudget().getUsedBytes(TableIndexes.MEMORY_CONSUMER);
  }

  private static Address serveReplica(
      NodeEnvironment environment,
      EventLoop loop,
      ConsensusGroup.Factory consensus,
      LogReplica replica,
      LogLimits limits) {

    BacklogCache backlog = new BacklogCache(limits.cacheBytes() / 2);
    Budget budget = environment.getMemoryBudget();
    budget.createReservation("block_caches").setReservedBytes(limits.getBlockCacheBytes());
    List<NodeEnvironment.Acceptor> acceptors = new ArrayList<>();
    int loopCount = Math.clamp(environment.getProcessorCount() / 2, 2, MAX_REQUEST_LOOP_COUNT);
    long filterBytes = environment.getMemoryBytes() / FILTER_MEMORY_DIVISOR;
    FilterRegistry filters =
        new FilterRegistry(filterBytes / (1 + loopCount * FetchService.SCANNER_COUNT));
    for (int index = 0; index < loopCount; index++) {
      EventLoop requestLoop = environment.createEventLoop("log-request-" + index);
      acceptors.add(
          new NodeEnvironment.Acceptor(
              requestLoop,
              new RequestHandler(
                  requestLoop,
                  replica,
                  new FetchService(
                      requestLoop,
                      replica.getState(),
                      filters,
                      backlog,
                      new ResponseMemory(budget)),
                  new IndexReadService(
                      requestLoop, replica, () -> new StatementMemory(budget, limits)),
                  new UploadBuffer(() -> new StatementMemory(budget, limits)))));
    }
    Address address = environment.listen(acceptors);
    loop.execute(() -> replica.joinGroup(consensus, address));
    return address;
  }

  /** A single server can become a member of one replicated group, but not the reverse. */
  private static void checkServerCount(NodeEnvironment environment) {
    int serverCount = environment.getConfig().logServers().size();
    boolean hasJournal = LocalJournal.hasJournal(environment.getDisk());
    if (LogGroups.countGroups(environment.getConfig().logServers()) > 1 && hasJournal) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "data directory "
              + environment.getConfig().dataDirectory()
              + " belongs to a single log server, but "
              + serverCount
              + " log servers are configured; it can join a group of 3 or 5");
    }
    if (environment.getConfig().isJoining() && hasJournal) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "data directory "
              + environment.getConfig().dataDirectory()
              + " belongs to a single log server; --join needs an empty one");
    }
    if (serverCount <= 1
        && !environment.getConfig().isJoining()
        && (GroupSeed.isStored(environment.getDisk())
            || (!hasJournal && SegmentStores.hasPartitions(environment.getDisk())))) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "data directory "
              + environment.getConfig().dataDirectory()
              + " has partitions but no journal; if it belongs to a replicated log, configure all of its log servers");
    }
  }
}
