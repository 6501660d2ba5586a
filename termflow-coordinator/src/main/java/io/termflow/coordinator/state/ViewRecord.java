package io.termflow.coordinator.state;

import io.termflow.core.SqlState;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.ViewSnapshot;
import io.termflow.protocol.model.ViewState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a view's subgraph.
 *
 * @param members by task index; empty while the term waits for its placement
 * @param parallelism the task count to use if there are enough workers, or 0 until the leader has
 *     chosen one
 * @param isParallelismFixed whether the user chose {@code parallelism}
 * @param errorState the SQLSTATE of {@code lastError} if the view is suspended
 * @param holderIndex the log index at which the holders of {@code committed} had their copies
 */
public record ViewRecord(
    long viewId,
    ViewState state,
    long term,
    List<Member> members,
    int parallelism,
    boolean isParallelismFixed,
    @Nullable String lastError,
    @Nullable SqlState errorState,
    @Nullable CommittedEpoch committed,
    long holderIndex) {

  static ViewRecord create(long viewId, int requestedParallelism) {
    return new ViewRecord(viewId, ViewState.STARTING, 1, List.of(), 0, false, null, null, null, 0)
        .withRequestedParallelism(requestedParallelism);
  }

  /** The term is above that of every chunk, so the view's new chunks get other names. */
  static ViewRecord fromSnapshot(ViewSnapshot snapshot, long holderIndex) {
    CommittedEpoch epoch = snapshot.committed();
    if (epoch == null) {
      return create(snapshot.viewId(), snapshot.parallelism());
    }
    boolean isFixed = snapshot.parallelism() != 0;
    return new ViewRecord(
        snapshot.viewId(),
        ViewState.RESETTING,
        epoch.term() + 1,
        List.of(),
        isFixed ? snapshot.parallelism() : epoch.checkpoints().size(),
        isFixed,
        null,
        null,
        epoch,
        holderIndex);
  }

  public long getCommittedEpoch() {
    return committed == null ? 0 : committed.epoch();
  }

  /** See {@link CommittedEpoch#idleEpochCount}. */
  public long getIdleEpochCount() {
    return committed == null ? 0 : committed.idleEpochCount();
  }

  /** Returns the parallelism that the user chose, or 0. */
  public int getRequestedParallelism() {
    return isParallelismFixed ? parallelism : 0;
  }

  public long getStateBytes() {
    return committed == null
        ? 0
        : committed.checkpoints().stream().mapToLong(Checkpoint::stateBytes).sum();
  }

  /** Such a view resumes when a placement is found for it. */
  public boolean isWaitingForCapacity() {
    return errorState == SqlState.OUT_OF_MEMORY || errorState == SqlState.DISK_FULL;
  }

  public List<String> getMemberIds() {
    return members.stream().map(Member::nodeId).toList();
  }

  ViewRecord withRequestedParallelism(int requested) {
    return new ViewRecord(
        viewId,
        state,
        term,
        members,
        requested,
        requested != 0,
        lastError,
        errorState,
        committed,
        holderIndex);
  }

  ViewRecord withTerm(
      long newTerm, List<Member> newMembers, int newParallelism, @Nullable String error) {
    return new ViewRecord(
        viewId,
        newTerm == term ? state : ViewState.RESETTING,
        newTerm,
        newMembers,
        newParallelism,
        isParallelismFixed,
        error,
        null,
        committed,
        holderIndex);
  }

  ViewRecord withSuspension(SqlState sqlState, String error) {
    return new ViewRecord(
        viewId,
        ViewState.SUSPENDED,
        term,
        List.of(),
        parallelism,
        isParallelismFixed,
        error,
        sqlState,
        committed,
        holderIndex);
  }

  ViewRecord withHolders(CommittedEpoch epoch, long index) {
    return new ViewRecord(
        viewId,
        state,
        term,
        members,
        parallelism,
        isParallelismFixed,
        lastError,
        errorState,
        epoch,
        index);
  }

  ViewRecord withCommit(CommittedEpoch epoch, long index) {
    return new ViewRecord(
        viewId,
        ViewState.RUNNING,
        term,
        members,
        parallelism,
        isParallelismFixed,
        null,
        null,
        epoch,
        index);
  }
}
