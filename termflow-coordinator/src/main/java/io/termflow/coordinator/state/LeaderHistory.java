package io.termflow.coordinator.state;

import io.termflow.protocol.message.MembershipMessage.CoordinatorPosition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * The recent leaderships of a single coordinator, and the last entry of each. A position that
 * another node has seen is missing from it only if the coordinator's directory lost entries.
 */
public final class LeaderHistory {
  private static final int MAX_LEADERSHIP_COUNT = 256;

  record Image(List<CoordinatorPosition> endPositions, long truncatedIndex) {}

  private final Deque<CoordinatorPosition> endPositions = new ArrayDeque<>();
  private long leadershipId;
  private long lastIndex;
  private long truncatedIndex;

  /**
   * Returns {@link CoordinatorPosition#NONE} in a replicated group, which records no leadership.
   */
  public CoordinatorPosition getPosition() {
    return leadershipId == 0
        ? CoordinatorPosition.NONE
        : new CoordinatorPosition(leadershipId, lastIndex);
  }

  public boolean containsPosition(CoordinatorPosition position) {
    return position.index() <= truncatedIndex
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
