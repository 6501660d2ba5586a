package io.termflow.worker;

import static java.util.Objects.requireNonNull;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.client.node.LeaderClient;
import io.termflow.client.node.NodeIdentity;
import io.termflow.client.node.NodeSession;
import io.termflow.client.node.PeerProbe;
import io.termflow.client.read.EpochClient;
import io.termflow.client.read.ViewReader;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.dataflow.task.TaskPrograms;
import io.termflow.logclient.RemoteLogClient;
import io.termflow.logclient.host.HostCache;
import io.termflow.logclient.host.HostCacheClient;
import io.termflow.logclient.host.HostCachePolicy;
import io.termflow.protocol.message.CatalogMessage.HoldChannels;
import io.termflow.protocol.message.ChannelMessage;
import io.termflow.protocol.message.ChannelMessage.ChannelId;
import io.termflow.protocol.message.ChannelMessage.OpenChannel;
import io.termflow.protocol.message.CheckpointMessage.CopyChunks;
import io.termflow.protocol.message.CheckpointMessage.FetchChunks;
import io.termflow.protocol.message.CheckpointMessage.ListChunks;
import io.termflow.protocol.message.CheckpointMessage.StoreChunks;
import io.termflow.protocol.message.LogMessage.FetchCached;
import io.termflow.protocol.message.LogMessage.ReportFetchRate;
import io.termflow.protocol.message.MembershipMessage.GetHostWorkers;
import io.termflow.protocol.message.MembershipMessage.ProbePeers;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.ReadMessage.CloseCursor;
import io.termflow.protocol.message.ReadMessage.GetRefusals;
import io.termflow.protocol.message.ReadMessage.IndexStatus;
import io.termflow.protocol.message.ReadMessage.ReadChanges;
import io.termflow.protocol.message.ReadMessage.ReadNextPage;
import io.termflow.protocol.message.ReadMessage.ReadResult;
import io.termflow.protocol.message.ReadMessage.ReadResultOrWhole;
import io.termflow.protocol.message.ReadMessage.ReplayChanges;
import io.termflow.protocol.message.ReadMessage.RequestIndex;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.message.StatusMessage;
import io.termflow.protocol.message.StatusMessage.GetDiskUsage;
import io.termflow.protocol.message.StatusMessage.GetTaskActivity;
import io.termflow.protocol.message.TaskMessage;
import io.termflow.protocol.message.TaskMessage.AdvanceStandby;
import io.termflow.protocol.message.TaskMessage.FenceView;
import io.termflow.protocol.message.TaskMessage.PrepareRescale;
import io.termflow.protocol.message.TaskMessage.RunningTask;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.protocol.runtime.NodeEnvironment;
import io.termflow.worker.channel.ChannelGate;
import io.termflow.worker.channel.ChannelHold;
import io.termflow.worker.checkpoint.ChunkCompressor;
import io.termflow.worker.checkpoint.ChunkCopier;
import io.termflow.worker.read.ResultServer;
import io.termflow.worker.runtime.DiskReporter;
import io.termflow.worker.runtime.DiskSpillFile;
import io.termflow.worker.runtime.EvaluationScheduler;
import io.termflow.worker.runtime.Peers;
import io.termflow.worker.runtime.Scheduler;
import io.termflow.worker.runtime.WorkerDisk;
import io.termflow.worker.runtime.WorkerMemory;
import io.termflow.worker.store.ChunkCollector;
import io.termflow.worker.store.ChunkStore;
import io.termflow.worker.task.TaskManager;
import io.termflow.worker.task.WorkerServices;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A worker: it runs tasks, holds checkpoint chunks and answers reads, all on one event loop. A
 * machine with several cores runs several workers.
 */
public final class WorkerNode {
  private static final long LOOKUP_TIMEOUT_MILLIS = 5_000;

  private final boolean isFaultInjectionEnabled;
  private final ChannelHold hold = new ChannelHold();
  private final WorkerServices services;
  private final ChannelGate gate;
  private final ChunkStore store;
  private final DiskReporter diskReporter;
  private final TaskManager tasks;
  private final ResultServer results;
  private final HostCache hostCache;
  private final HostCachePolicy hostCachePolicy;
  private @Nullable NodeSession session;
  private long incarnation;

  private WorkerNode(NodeEnvironment environment, TaskProgram.Factory programs) {
    NodeConfig config = environment.getConfig();
    ChunkCompressor.loadLibrary();
    isFaultInjectionEnabled = config.isFaultInjectionEnabled();
    EventLoop loop = environment.createEventLoop("worker");
    CoordinatorClient coordinator = new LeaderClient(loop, environment.getCoordinators());
    PeerHandler peerHandler = new PeerHandler();
    Peers peers = new Peers(loop, config.nodeId(), peerHandler);
    // The identity is checked first, so that the files of another node are never touched.
    NodeIdentity.loadNodeInfo(environment, environment.getSeedSource(), config.listenAddress());
    WorkerDisk diskSpace = new WorkerDisk(loop, environment.getDisk());
    var log = new RemoteLogClient(loop, coordinator);
    hostCache =
        new HostCache(
            loop,
            () -> new RemoteLogClient(loop, coordinator),
            environment.getMemoryBudget().createReservation("host_cache"),
            environment.getMemoryBytes() / 16);
    hostCachePolicy = new HostCachePolicy(loop);
    services =
        new WorkerServices(
            loop,
            new Scheduler(loop),
            EvaluationScheduler.createScheduler(environment),
            new WorkerMemory(
                loop, environment, new DiskSpillFile(environment.getDisk(), diskSpace)),
            diskSpace.getCongestion(),
            peers,
            log,
            coordinator,
            new ViewReader(loop, new EpochClient(loop, coordinator), peers::getConnection),
            programs,
            message -> requireNonNull(session).send(message),
            environment.getStandbyThresholdBytes());
    gate = new ChannelGate(loop);
    store = new ChunkStore(loop, environment.getDisk(), diskSpace);
    diskReporter = new DiskReporter(diskSpace, services.coordinatorOutput());
    tasks = new TaskManager(services, gate);
    results = new ResultServer(services, tasks, coordinator);
    Address address = environment.listen(List.of(new NodeEnvironment.Acceptor(loop, peerHandler)));
    log.setFetchInterceptor(
        new HostCacheClient(
            loop,
            address,
            () -> coordinator.call(new GetHostWorkers(config.hostId()), LOOKUP_TIMEOUT_MILLIS)));
    NodeSession.start(environment, loop, address, new SessionListener());
    loop.execute(
        () -> {
          tasks.startMonitoring();
          results.startCleanup();
          ChunkCollector.start(loop, coordinator, store);
        });
  }

  public static WorkerNode start(NodeEnvironment environment) {
    return start(environment, new TaskPrograms());
  }

  public static WorkerNode start(NodeEnvironment environment, TaskProgram.Factory programs) {
    return new WorkerNode(environment, programs);
  }

  private final class SessionListener implements NodeSession.Listener {
    @Override
    public List<RunningTask> getRunningTasks() {
      return tasks.describeTasks();
    }

    @Override
    public void handleRegistered(NodeSession registered) {
      session = registered;
      if (registered.getIncarnation() != incarnation) {
        incarnation = registered.getIncarnation();
        tasks.fenceAllTasks();
      }
      // The leader repeats the holds that still apply.
      hold.releaseAll();
      tasks.resendReports();
      diskReporter.startSession(services.loop());
    }

    @Override
    public void handleMessage(Message message) {
      if (message instanceof TaskMessage.Barrier barrier && tasks.isOnlyTask(barrier.task())) {
        // Without a channel, nothing else would stall the view.
        hold.deliver(
            new ChannelId(barrier.task().viewId(), barrier.task().term(), 0, 0),
            () -> tasks.handleMessage(barrier));
      } else if (message instanceof TaskMessage command) {
        tasks.handleMessage(command);
        if (command instanceof FenceView(long viewId, long term) && term == Long.MAX_VALUE) {
          // Nobody can release the channels of a dropped view.
          hold.setMaxTerm(viewId, 0);
        }
      } else if (message instanceof HoldChannels(long viewId, long maxTerm)
          && isFaultInjectionEnabled) {
        hold.setMaxTerm(viewId, maxTerm);
      }
    }

    @Override
    public CompletableFuture<? extends Message> handleRequest(Request<?> request) {
      if (request instanceof AdvanceStandby advance) {
        return CompletableFuture.completedFuture(tasks.advanceStandby(advance));
      }
      if (request instanceof ProbePeers probe) {
        return PeerProbe.probePeers(services.loop(), services.peers()::getConnection, probe);
      }
      if (request instanceof ListChunks listing) {
        return CompletableFuture.completedFuture(store.listChunks(listing));
      }
      if (request instanceof PrepareRescale rescale) {
        return CompletableFuture.completedFuture(tasks.prepareRescale(rescale));
      }
      if (request instanceof CopyChunks copy) {
        return ChunkCopier.copyChunks(services.loop(), services.peers(), copy);
      }
      handleMessage((Message) request);
      return CompletableFuture.completedFuture(Message.DONE);
    }
  }

  private final class PeerHandler implements Connection.Handler {
    @Override
    public void handleMessage(Connection connection, Message message) {
      if (message instanceof ChannelMessage channelMessage) {
        hold.deliver(
            channelMessage.channel(), () -> gate.handleMessage(connection, channelMessage));
      } else if (message instanceof CloseCursor(long cursorId)) {
        results.closeCursor(connection, cursorId);
      }
    }

    @Override
    public CompletableFuture<? extends Message> handleRequest(
        Connection connection, Request<?> request) {
      return switch (request) {
        case OpenChannel open -> {
          CompletableFuture<Message> response = new CompletableFuture<>();
          hold.deliver(
              open.channel(),
              () -> gate.handleOpen(connection, open).thenAccept(response::complete));
          yield response;
        }
        case FetchCached fetch -> hostCache.fetchPartitions(fetch.reads());
        case ReportFetchRate rates ->
            CompletableFuture.completedFuture(hostCachePolicy.recordRates(rates));
        case StoreChunks chunks -> store.storeChunks(chunks);
        case FetchChunks fetch -> store.fetchChunks(fetch);
        case ReadResult read -> results.readResult(connection, read, 0);
        case ReadResultOrWhole(ReadResult read, int maxValueCount) ->
            results.readResult(connection, read, maxValueCount);
        case RequestIndex(long viewId, List<SortKey> keys) ->
            CompletableFuture.completedFuture(new IndexStatus(tasks.requestIndex(viewId, keys)));
        case ReadChanges read -> results.readChanges(connection, read);
        case ReplayChanges replay -> results.replayChanges(connection, replay);
        case ReadNextPage(long cursorId) -> results.readNextPage(connection, cursorId);
        case GetTaskActivity query ->
            CompletableFuture.completedFuture(tasks.describeActivity(query.task()));
        case StatusMessage.ProfileTask query ->
            CompletableFuture.completedFuture(tasks.profileTask(query.task()));
        case GetDiskUsage _ -> store.measureDisk();
        case GetRefusals _ -> CompletableFuture.completedFuture(gate.getRefusals());
        default -> Connection.Handler.super.handleRequest(connection, request);
      };
    }

    @Override
    public void handleClose(Connection connection) {
      tasks.handleConnectionClose(connection);
    }
  }
}
