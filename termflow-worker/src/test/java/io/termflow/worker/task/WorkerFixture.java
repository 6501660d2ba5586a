package io.termflow.worker.task;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.result.ResultStore;
import io.termflow.dataflow.result.RowSlice;
import io.termflow.dataflow.state.StateDelta;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.dataflow.task.TaskPrograms;
import io.termflow.protocol.message.CatalogMessage.GetViewPlan;
import io.termflow.protocol.message.CatalogMessage.ViewPlan;
import io.termflow.protocol.message.ChangeMessage.Holders;
import io.termflow.protocol.message.CheckpointMessage.FetchChunks;
import io.termflow.protocol.message.CheckpointMessage.StoreChunks;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.ReadMessage.ReadResult;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.message.TaskMessage.Deploy;
import io.termflow.protocol.message.TaskMessage.HolderPolicy;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.Connection;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.simulation.SimulatedProcess;
import io.termflow.worker.checkpoint.ChunkFetcher;
import io.termflow.worker.runtime.DiskSpillFile;
import io.termflow.worker.runtime.Peers;
import io.termflow.worker.runtime.Scheduler;
import io.termflow.worker.runtime.WorkerDisk;
import io.termflow.worker.runtime.WorkerMemory;
import io.termflow.worker.store.ChunkStore;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A simulated worker that holds the chunks of a view, whose epoch n adds the row n. */
final class WorkerFixture {
  static final long VIEW_ID = 7;
  private static final List<DataType> TYPES = List.of(DataType.BIGINT);
  private static final ScanSpec SCAN = new ScanSpec(List.of(0), null, List.of(), -1, "UTC");
  private static final DataflowPlan PLAN =
      new DataflowPlan(
          List.of(new DataflowPlan.Source(1, SCAN)),
          new PlanNode.Scan(0, TYPES),
          null,
          null,
          "UTC");

  final SimulatedCluster cluster = new SimulatedCluster(1, 1, 1);
  final WorkerServices services;
  private final SimulatedProcess process =
      cluster.addMachine("worker-0", Role.WORKER, "host-0").startProcess();
  private final ChunkStore store;

  /** The state of the task of term 1, which writes the chunks. */
  final TaskState owner;

  private long lastEpoch;
  private long nextSequence;

  WorkerFixture() {
    WorkerDisk space = new WorkerDisk(process, process.getDisk());
    store = new ChunkStore(process, process.getDisk(), space);
    Peers peers =
        new Peers(
            process,
            "worker-0",
            new Connection.Handler() {
              @Override
              public CompletableFuture<? extends Message> handleRequest(
                  Connection connection, Request<?> request) {
                return store.fetchChunks((FetchChunks) request);
              }
            });
    CoordinatorClient coordinator =
        new CoordinatorClient() {
          @Override
          @SuppressWarnings("unchecked")
          public <R extends Message> CompletableFuture<R> call(
              Request<R> request, long timeoutMillis) {
            Message response =
                request instanceof GetViewPlan ? new ViewPlan(PLAN) : new Holders(List.of());
            return CompletableFuture.completedFuture((R) response);
          }
        };
    WorkerMemory memory =
        new WorkerMemory(process, process, new DiskSpillFile(process.getDisk(), space));
    services =
        new WorkerServices(
            process,
            new Scheduler(process),
            null,
            memory,
            space.getCongestion(),
            peers,
            null,
            coordinator,
            null,
            new TaskPrograms(),
            _ -> {},
            0);
    owner = createState();
    owner.startTerm(createDeployment(1, null, 1));
    finishRestore(owner, 0);
  }

  TaskState createState() {
    return new TaskState(services, VIEW_ID, PLAN, 0, 1, TaskPrograms.NO_EXCHANGES);
  }

  Deploy createDeployment(long term, CommittedEpoch restored, int taskCount) {
    WorkerEndpoint self =
        new WorkerEndpoint("worker-0", 1, "host-0", process.getConfig().listenAddress());
    return new Deploy(
        new TaskId(VIEW_ID, term, 0),
        "v",
        PLAN,
        List.of(),
        Collections.nCopies(taskCount, self),
        restored,
        List.of(),
        new HolderPolicy(List.of(), 1));
  }

  /** Runs the owner's next epoch, and stores its chunks. */
  CommittedEpoch runEpoch() {
    TaskProgram program = owner.getProgram();
    program.beginEpoch(++lastEpoch, 0);
    program.addInput(0, Batch.fromRows(TYPES, List.of(List.of(Value.of(lastEpoch)))));
    program.finishInput(0);
    while (!program.isEpochComplete()) {
      program.runStep();
    }
    StateDelta delta = program.takeDelta();
    owner.createSavepoint(lastEpoch - 1);
    cluster.await(
        store.storeChunks(new StoreChunks(new TaskId(VIEW_ID, 1, 0), nextSequence, delta.chunks())),
        1000);
    nextSequence += delta.chunks().size();
    List<String> holders = List.of("worker-0");
    Checkpoint checkpoint =
        new Checkpoint(
            List.of(
                new Checkpoint.ChunkRange(
                    1, nextSequence - delta.chainLength(), nextSequence, holders)),
            program.getStateBytes());
    return new CommittedEpoch(1, lastEpoch, 0, List.of(), List.of(checkpoint), holders);
  }

  void loadEpoch(TaskState state, CommittedEpoch epoch) {
    state.beginLoad(
        epoch,
        checkpoint ->
            ChunkFetcher.createForCheckpoint(
                process, services.peers(), services.coordinator(), VIEW_ID, checkpoint),
        _ -> {},
        () -> {},
        failure -> {
          throw failure;
        });
    while (state.isLoading()) {
      state.runLoadStep();
      cluster.runFor(1);
    }
  }

  static void finishRestore(TaskState state, long epoch) {
    boolean isFinished = false;
    while (!isFinished) {
      isFinished = state.getProgram().finishRestore(epoch, 0);
    }
  }

  /** Returns the number of rows that a reader of the epoch gets, or -1 if the state lacks it. */
  static int countRows(TaskState state, long term, long epoch) {
    ResultStore result =
        state.findResult(
            new ReadResult(
                VIEW_ID,
                term,
                epoch,
                0,
                new Checkpoint(List.of(), 0),
                SCAN,
                RowSlice.ALL,
                Long.MAX_VALUE));
    if (result == null) {
      return -1;
    }
    ResultStore.Cursor cursor = result.openWholeCursor(epoch);
    int rowCount = 0;
    for (Batch batch; (batch = cursor.readBatch()) != null; ) {
      rowCount += batch.rowCount();
    }
    cursor.close();
    return rowCount;
  }
}
