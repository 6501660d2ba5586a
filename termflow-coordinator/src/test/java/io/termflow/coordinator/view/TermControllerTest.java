package io.termflow.coordinator.view;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import io.termflow.coordinator.cut.EpochPlan;
import io.termflow.coordinator.state.Member;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.core.SqlState;
import io.termflow.dataflow.failure.FailureReport;
import io.termflow.protocol.message.TaskMessage.Acknowledge;
import io.termflow.protocol.message.TaskMessage.Barrier;
import io.termflow.protocol.message.TaskMessage.FailureKind;
import io.termflow.protocol.message.TaskMessage.RunningTask;
import io.termflow.protocol.message.TaskMessage.TaskFailed;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.EpochInput;
import io.termflow.protocol.model.Freshness;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.ViewState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TermControllerTest {
  private static final long VIEW_ID = 7;
  private static final long TERM = 5;
  private static final long TIME_MICROS = 3_000_000;
  private static final Checkpoint CHECKPOINT = new Checkpoint(List.of(), 0);

  private static TermController createController(TermController.Phase phase) {
    return createController(phase, EpochInput.UNBOUNDED);
  }

  /** {@code input} is that of the epochs after the adopted one. */
  private static TermController createController(TermController.Phase phase, EpochInput input) {
    List<Member> members = List.of(new Member("a", 1), new Member("b", 1));
    TermController controller =
        new TermController(
            new ViewRecord(
                VIEW_ID, ViewState.RESETTING, TERM, members, 2, false, null, null, null, 0),
            10_000,
            _ -> new EpochPlan(9_000_000, 9_000_000, input),
            epoch -> epoch);
    sendEvent(controller, new TermEvent.MemberReported(0, createRunningTask(0, TIME_MICROS)));
    switch (phase) {
      case ADOPTING -> {}
      case RUNNING -> sendEvent(controller, new TermEvent.MemberReported(1, null));
      case ENDED -> sendEvent(controller, new TermEvent.ResetRequired("test"));
    }
    assertEquals(phase, controller.getPhase());
    return controller;
  }

  private static RunningTask createRunningTask(int taskIndex, long timeMicros) {
    TaskId task = new TaskId(VIEW_ID, TERM, taskIndex);
    return new RunningTask(
        task, List.of(new Barrier(task, 1, timeMicros, 0, EpochInput.UNBOUNDED)));
  }

  private static List<TermAction> sendEvent(TermController controller, TermEvent event) {
    return controller.handleEvent(event, 0, 9_700_000);
  }

  private static TermEvent createAcknowledgement(
      long term, int taskIndex, long epoch, long timeMicros, PartitionRange... offsets) {
    return new TermEvent.TaskAcknowledged(
        new Acknowledge(
            new TaskId(VIEW_ID, term, taskIndex),
            epoch,
            timeMicros,
            List.of(offsets),
            CHECKPOINT,
            0,
            0,
            0,
            0,
            false,
            0,
            FailureReport.EMPTY));
  }

  @Test
  void messagesOfOtherTermsAndDuplicatesDoNothingInEveryPhase() {
    for (TermController.Phase phase : TermController.Phase.values()) {
      TermController controller = createController(phase);
      List<TermEvent> events =
          new ArrayList<>(
              List.of(
                  createAcknowledgement(TERM, 0, 1, TIME_MICROS),
                  createAcknowledgement(TERM, 0, 1, TIME_MICROS),
                  createAcknowledgement(TERM, 1, 9, TIME_MICROS),
                  createAcknowledgement(TERM, 2, 1, TIME_MICROS),
                  new TermEvent.CommitDecided(true)));
      for (long term : new long[] {TERM - 1, TERM + 1}) {
        TaskId task = new TaskId(VIEW_ID, term, 1);
        events.add(createAcknowledgement(term, 1, 1, TIME_MICROS));
        events.add(new TermEvent.TaskAdvanced(task));
        events.add(
            new TermEvent.TaskStopped(
                new TaskFailed(task, FailureKind.QUERY, SqlState.DIVISION_BY_ZERO, "late", null)));
      }
      for (TermEvent event : events) {
        assertEquals(List.of(), sendEvent(controller, event), phase + " " + event);
        assertEquals(phase, controller.getPhase());
      }
    }
  }

  /** Partition 1 of table 1 is newer than the cut, and the barrier does not limit table 2. */
  @ParameterizedTest
  @CsvSource({
    "1, 0, 10, RUNNING",
    "1, 0, 9, ENDED",
    "1, 0, 11, ENDED",
    "1, 1, 0, RUNNING",
    "1, 1, 1, ENDED",
    "2, 0, 11, RUNNING"
  })
  void offsetOtherThanTheRequiredOneEndsTheTerm(
      long tableId, int partition, long endOffset, TermController.Phase expectedPhase) {
    List<PartitionRange> required = List.of(new PartitionRange(1, 0, 0, 10));
    TermController controller =
        createController(
            TermController.Phase.RUNNING,
            new EpochInput(List.of(), required, List.of(), List.of(), Map.of()));
    PartitionRange range = new PartitionRange(tableId, partition, 0, endOffset);
    sendEvent(controller, createAcknowledgement(TERM, 0, 2, 9_000_000, range));
    assertEquals(expectedPhase, controller.getPhase());
  }

  @Test
  void adoptedBarrierIsRepeatedUnchangedOnlyAfterAllMembersReport() {
    TermController controller = createController(TermController.Phase.ADOPTING);
    assertEquals(List.of(), sendEvent(controller, new TermEvent.EpochDue()));
    List<TermAction> actions = sendEvent(controller, new TermEvent.MemberReported(1, null));

    assertEquals(new TermAction.DeployTask(1), actions.getFirst());
    assertEquals(
        List.of(TIME_MICROS, TIME_MICROS, 9_000_000L, 9_000_000L),
        actions.stream()
            .skip(1)
            .map(action -> ((TermAction.SendBarrier) action).barrier().timeMicros())
            .toList());
    assertEquals(List.of(), sendEvent(controller, new TermEvent.EpochDue()));
  }

  @Test
  void barriersThatDifferOnlyInPartitionCountsAreAdopted() {
    for (TermController.Phase phase :
        List.of(TermController.Phase.ADOPTING, TermController.Phase.RUNNING)) {
      TermController controller = createController(phase);
      RunningTask task = createRunningTask(1, TIME_MICROS);
      Barrier barrier =
          task.openBarriers()
              .getFirst()
              .withSettings(
                  Map.of(3L, 6), 0, false, Long.MAX_VALUE, Freshness.DEFAULT, false, List.of());

      sendEvent(
          controller,
          new TermEvent.MemberReported(1, new RunningTask(task.task(), List.of(barrier))));

      assertEquals(TermController.Phase.RUNNING, controller.getPhase());
    }
  }

  @Test
  void contradictoryTimesEndTheTermWithoutACommit() {
    TermController running = createController(TermController.Phase.RUNNING);
    sendEvent(running, createAcknowledgement(TERM, 0, 1, TIME_MICROS));
    assertInstanceOf(
        TermAction.EndTerm.class,
        sendEvent(running, createAcknowledgement(TERM, 1, 1, 4_000_000)).getFirst());
    assertEquals(List.of(), sendEvent(running, createAcknowledgement(TERM, 1, 1, TIME_MICROS)));

    TermController adopting = createController(TermController.Phase.ADOPTING);
    assertInstanceOf(
        TermAction.EndTerm.class,
        sendEvent(adopting, new TermEvent.MemberReported(1, createRunningTask(1, 4_000_000)))
            .getFirst());
  }

  @Test
  void reportedProgressPostponesTheDeadline() {
    TermController controller = createController(TermController.Phase.RUNNING);
    controller.handleEvent(new TermEvent.TaskAdvanced(new TaskId(VIEW_ID, TERM, 0)), 9000, 0);
    assertEquals(List.of(), controller.handleEvent(new TermEvent.EpochDue(), 18_000, 0));
    assertInstanceOf(
        TermAction.EndTerm.class,
        controller.handleEvent(new TermEvent.EpochDue(), 19_001, 0).getFirst());
  }
}
