package io.termflow.worker.task;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.client.read.ViewReader;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.logclient.LogClient;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.worker.runtime.DiskCongestion;
import io.termflow.worker.runtime.EvaluationScheduler;
import io.termflow.worker.runtime.Peers;
import io.termflow.worker.runtime.Scheduler;
import io.termflow.worker.runtime.WorkerMemory;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the tasks of one worker share. {@code coordinatorOutput} drops messages without a session.
 */
public record WorkerServices(
    EventLoop loop,
    Scheduler scheduler,
    @Nullable EvaluationScheduler evaluationScheduler,
    WorkerMemory memory,
    DiskCongestion diskCongestion,
    Peers peers,
    LogClient log,
    CoordinatorClient coordinator,
    ViewReader views,
    TaskProgram.Factory programs,
    Consumer<Message> coordinatorOutput,
    long standbyThresholdBytes) {}
