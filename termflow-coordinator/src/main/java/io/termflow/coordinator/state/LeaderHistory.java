package io.termflow.coordinator.state;

import io.termflow.protocol.message.MembershipMessage.CoordinatorPosition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * The recent leaderships of the coordinators, and the last entry of each. A position that another
 * node has seen is missing from it only if the coordinators lost entries, or if that node belongs
 * to another cluster.
 */
public final class LeaderHistory {
  private static final int MAX_LEADERSHIP_COUNT = 256;

  record Image(List<CoordinatorPosition> endPositions, long truncatedIndex) {}

  private final Deque<CoordinatorPosition> endPositions = new ArrayDeque<>();
  private long leadershipId;
  private long lastIndex;
  private long truncatedIndex;

  /** Not replicated. */
  private long inheritedIndex;

  /** Returns the last entry of the leader's {@code term}, or {@link CoordinatorPosition#NONE}. */
  public CoordinatorPosition getPosition(long term) {
    return lastIndex > inheritedIndex
        ? new CoordinatorPosition(leadershipId, lastIndex, term)
        : CoordinatorPosition.NONE;
  }

  public long getLastIndex() {
    return lastIndex;
  }

  /** Call it when this node begins to lead, and has applied the entries of the earlier terms. */
  public void startTerm() {
    inheritedIndex = lastIndex;
  }

  private CoordinatorPosition getPosition() {
    return new CoordinatorPosition(leadershipId, lastIndex, 0);
  }

  /** Returns false if {@code position} has no leadership id, or precedes the retained ones. */
  public boolean canVerifyPosition(CoordinatorPosition position) {
    return position.leadershipId() != 0 && position.index() > truncatedIndex;
  }

  public boolean containsPosition(CoordinatorPosition position) {
    return !canVerifyPosition(position)
        || Stream.concat(endPositions.stream(), Stream.of(getPosition()))
            .anyMatch(
                end ->
                    end.leadershipId() == position.leadershipId()
                        && position.index() <= end.index());
  }

  void startLeadership(long newLeadershipId) {
    endPositions.add(getPosition());
    if (endPositions.size() > MAX_LEADERSHIP_COUNT) {
      truncatedIndex = endPositions.remove().index();
    }
    leadershipId = newLeadershipId;
  }

  void recordIndex(long index) {
    lastIndex = index;
  }

  Image createImage() {
    return new Image(
        Stream.concat(endPositions.stream(), Stream.of(getPosition())).toList(), truncatedIndex);
  }

  void loadImage(Image image) {
    endPositions.addAll(image.endPositions());
    CoordinatorPosition last = endPositions.removeLast();
    leadershipId = last.leadershipId();
    lastIndex = last.index();
    truncatedIndex = image.truncatedIndex();
  }
}
