package io.termflow.coordinator.view;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.LeaderLoggers;
import io.termflow.coordinator.state.Member;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.message.TaskMessage.AdvanceStandby;
import io.termflow.protocol.message.TaskMessage.DropStandby;
import io.termflow.protocol.message.TaskMessage.PrepareRescale;
import io.termflow.protocol.message.TaskMessage.StandbyStatus;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.slf4j.Logger;

/**
 * Prepares the next term of a running view: each task that changes its worker or its share of the
 * keys first follows the commits as a standby. This is not replicated, and no result depends on it.
 * A task that is not prepared when its term starts restores its state as after a failure.
 */
final class PlannedMove {
  private static final Logger LOGGER = LeaderLoggers.getLogger(PlannedMove.class);

  /** A standby reports its epoch when the next is announced, and two can commit together. */
  private static final int MAX_LAG_EPOCHS = TermController.MAX_OPEN_EPOCHS;

  private final LeaderContext context;
  private final TermDriver driver;
  private final Change.PlaceView placement;
  private final boolean isRescale;
  private final List<Target> targets = new ArrayList<>();

  /** The announced epochs whose chunks a target may still need. */
  private final Deque<CommittedEpoch> retainedEpochs = new ArrayDeque<>();

  private boolean isPrepared;
  private boolean hasStalledTarget;
  private boolean isEnded;

  PlannedMove(LeaderContext context, TermDriver driver, Change.PlaceView placement) {
    this.context = context;
    this.driver = driver;
    this.placement = placement;
    List<Member> members = placement.members();
    isRescale = members.size() != driver.getMembers().size();
    for (int taskIndex = 0; taskIndex < members.size(); taskIndex++) {
      if (isRescale || !members.get(taskIndex).equals(driver.getMembers().get(taskIndex))) {
        targets.add(new Target(taskIndex, members.get(taskIndex)));
      }
    }
  }

  Change.PlaceView getPlacement() {
    return placement;
  }

  boolean isPrepared() {
    return isPrepared;
  }

  /** A rebalance is optional, so it does not move a view to a worker that may be degraded. */
  boolean areMembersUsable() {
    return !(hasStalledTarget && placement.cause().equals(TaskMover.REBALANCE_CAUSE))
        && placement.members().stream().allMatch(context.state().getNodes()::isAlive);
  }

  List<CommittedEpoch> listRetainedEpochs() {
    return List.copyOf(retainedEpochs);
  }

  /** The move becomes prepared only here, when ending the term discards the least work. */
  void handleCommit(CommittedEpoch epoch) {
    isPrepared = targets.stream().allMatch(target -> target.isReady);
    announceEpoch(epoch);
  }

  /** The first call starts the standbys, and needs an epoch that no other move has started from. */
  void announceEpoch(CommittedEpoch committed) {
    // The standbys report their progress in these numbers.
    CommittedEpoch epoch = committed.toTaskEpoch();
    boolean isFirst = retainedEpochs.isEmpty();
    retainedEpochs.removeIf(
        retained -> targets.stream().allMatch(target -> retained.epoch() < target.loadedEpoch));
    retainedEpochs.add(epoch);
    targets.forEach(target -> target.announceEpoch(epoch, isFirst));
  }

  /** Drops the standbys that no deployment has taken over. */
  void dropStandbys() {
    isEnded = true;
    for (Target target : targets) {
      context
          .membership()
          .sendMessage(
              target.member, new DropStandby(placement.viewId(), target.taskIndex, isRescale));
    }
  }

  private final class Target {
    final int taskIndex;
    final Member member;
    long loadedEpoch;

    /** Whether waiting longer would not shorten the task's restore. */
    boolean isReady;

    private long lagEpochs = Long.MAX_VALUE;
    private long stepCount = -1;
    private long progressMillis;
    private boolean isPollScheduled;

    Target(int taskIndex, Member member) {
      this.taskIndex = taskIndex;
      this.member = member;
    }

    void announceEpoch(CommittedEpoch epoch, boolean isFirst) {
      Connection session = context.membership().findConnection(member.nodeId());
      if (session == null) {
        skipPreparation("its worker has no session");
        return;
      }
      if (isFirst && !driver.getMembers().contains(member)) {
        WarmUpScheduler.requestWarmUp(context, placement.viewId(), epoch, member);
      }
      // Each commit is handled by one leader, once, so no other move uses these sequence numbers.
      Request<StandbyStatus> request =
          isFirst && isRescale
              ? new PrepareRescale(
                  driver.createNextDeployment(taskIndex, placement.members(), epoch),
                  Checkpoint.getPreparedSequence(epoch.epoch()))
              : new AdvanceStandby(
                  placement.viewId(),
                  taskIndex,
                  epoch,
                  isRescale,
                  context.state().getCatalog().listIndexKeys(placement.viewId()));
      context
          .loop()
          .observe(
              session.call(request, CoordinatorTiming.MOVE_PROGRESS_TIMEOUT.getMillis()),
              status -> {
                handleStatus(epoch.epoch(), status);
                schedulePoll();
              },
              failure -> {
                hasStalledTarget = true;
                skipPreparation(failure.getMessage());
              });
    }

    /** An overloaded view commits too seldom for its announcements alone to follow the load. */
    private void schedulePoll() {
      if (isReady || isPollScheduled) {
        return;
      }
      isPollScheduled = true;
      context
          .loop()
          .schedule(
              CoordinatorTiming.STANDBY_POLL_INTERVAL.getMillis(),
              () -> {
                isPollScheduled = false;
                if (!isReady && !isEnded && driver.isActive()) {
                  announceEpoch(retainedEpochs.getLast(), false);
                }
              });
    }

    private void handleStatus(long announcedEpoch, StandbyStatus status) {
      long nowMillis = context.clock().getMillis();
      if (!status.isAccepted()) {
        skipPreparation("its worker has refused or dropped the standby");
      } else if (status.stepCount() != stepCount) {
        stepCount = status.stepCount();
        progressMillis = nowMillis;
      } else if (nowMillis - progressMillis > CoordinatorTiming.MOVE_PROGRESS_TIMEOUT.getMillis()) {
        hasStalledTarget = true;
        skipPreparation("its standby makes no progress");
      }
      if (status.loadedEpoch() > loadedEpoch) {
        loadedEpoch = status.loadedEpoch();
        long previousLagEpochs = lagEpochs;
        lagEpochs = announcedEpoch - loadedEpoch;
        isReady |= lagEpochs <= MAX_LAG_EPOCHS;
        if (lagEpochs >= previousLagEpochs) {
          skipPreparation("its standby does not gain on the commits");
        }
      }
    }

    private void skipPreparation(String cause) {
      if (!isReady) {
        isReady = true;
        LOGGER.info(
            "view {}: the move does not wait for task {} on {}: {}",
            placement.viewId(),
            taskIndex,
            member.nodeId(),
            cause);
      }
    }
  }
}
