package io.termflow.protocol.runtime;

import org.jspecify.annotations.Nullable;

/**
 * Distinguishes the log of a {@link ConsensusGroup} from those of earlier and later groups at the
 * same addresses. All methods may be called on any thread.
 */
public interface HistoryIdentity {
  /** For a group that has no ids, such as a single log server. */
  HistoryIdentity NONE = new HistoryIdentity() {};

  /** What nodes outside the group know, as a {@link ConsensusGroup.StateMachine} reports it. */
  interface Witness {
    Witness NONE = new Witness() {};

    static Witness fromStateMachine(ConsensusGroup.StateMachine stateMachine) {
      return stateMachine instanceof Witness witness ? witness : NONE;
    }

    /**
     * Returns the history that the witnessed position belongs to, or null without such an entry. A
     * member takes part in no other.
     */
    default @Nullable Long getWitnessedHistoryId() {
      return null;
    }

    /** Returns false if all witnesses that have answered may have restarted with the group. */
    default boolean hasSurvivingWitness() {
      return true;
    }
  }

  static HistoryIdentity fromGroup(@Nullable ConsensusGroup group) {
    return group instanceof HistoryIdentity identity ? identity : NONE;
  }

  /** Returns 0 if the history has no id. */
  default long getHistoryId() {
    return 0;
  }

  /** Returns false while this member can adopt another history. */
  default boolean isHistoryFixed() {
    return false;
  }
}
